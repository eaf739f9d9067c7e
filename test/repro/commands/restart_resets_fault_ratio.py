#!/usr/bin/env python3
"""O21: after a restart of the service, the status reports almost no faults, and the alarm is off.

Two of six relays are down throughout. The control does not restart the service.
"""

import time

from harness import list_warning_codes, log, require, run_test


def test(network, is_control):
    network.create(5)
    for desk in network.desks[:2]:
        desk.stop()
    require(lambda: network.get_health()["fault_share"] > 0.3, 400, "the alarm is on")
    if not is_control:
        network.stop_service()
        network.start_service()
    network.run_operator("status", "--wait", "1m")
    time.sleep(30)
    log(network.run_operator("status").stdout)
    health = network.get_health()
    has_alarm = "fault_bound_near" in list_warning_codes(health)
    return health["fault_share"] < 0.2, f"33% of the relays are down; fault_share is {health['fault_share']:.2f}; the alarm is on: {has_alarm}"


run_test(test)
