#!/usr/bin/env python3
"""O10, D6: a relay that was down at its key change cannot return while one other relay is down.

Three of four relays run again, but the network stays without a majority. The control changes no key.
"""

import time

from harness import list_warning_codes, log, require, run_test, wait_until


def test(network, is_control):
    network.activation_delay = "10s"
    network.create(3)
    rotating_desk, offline_desk, other_desk = network.desks
    offline_desk.stop()
    network.run_operator("set", "max_broadcast_rate=400")  # any pending roster
    time.sleep(1)
    if not is_control:
        rotating_desk.join(network.run_operator("rotate", rotating_desk.name).stdout.strip())
        require(lambda: network.list_desks()[rotating_desk.name]["state"] == "member", 8, "the new key has checked in")
    rotating_desk.stop()
    time.sleep(25)
    rotating_desk.start()

    has_recovered = wait_until(lambda: network.is_settled([rotating_desk, other_desk]), 120)
    log(f"operator: {list_warning_codes(network.get_health())}; desk: {rotating_desk.get_status().get('warnings')}")
    status = other_desk.send_tip("after the return", 60)[0]
    return not has_recovered, f"the running nodes are ready within 120 s: {bool(has_recovered)}; a tip got {status}"


run_test(test)
