#!/usr/bin/env python3
"""D6, O10: a roster with new keys for half of the relays stalls the network if the directory node was cut off.

Two of three desks replace their keys while an earlier roster is pending. The directory node is then cut off
until their roster is in force there. The control has no cut.
"""

import time

from harness import list_warning_codes, log, require, run_test, wait_until
from partition import edit_service_firewall, use_service_group


def test(network, is_control):
    use_service_group(network)
    network.activation_delay = "10s"
    network.create(3)
    rotating_desks = network.desks[:2]
    first_serial = network.get_health()["published_serial"]
    network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)  # any pending roster
    require(lambda: network.get_health()["published_serial"] > first_serial, 30, "a roster is pending")
    pending_serial = network.get_health()["published_serial"]
    for desk in rotating_desks:
        desk.join(network.run_operator("rotate", desk.name).stdout.strip())
    require(lambda: all(row["state"] == "member" for row in network.list_desks().values()), 8, "the new keys have checked in")
    require(lambda: network.get_health()["published_serial"] == pending_serial, 0, "no roster lists the new keys yet")
    if not is_control:
        edit_service_firewall("-A")
    require(lambda: network.get_health()["serial_in_force"] > pending_serial, 60, "the next roster is in force at the directory node")
    time.sleep(2)
    if not is_control:
        edit_service_firewall("-D")

    has_recovered = wait_until(network.is_settled, 120)
    log(f"operator: {list_warning_codes(network.get_health())}")
    for desk in network.desks:
        log(f"{desk.name}: roster {desk.get_serial()}, {desk.get_status().get('warnings')}")
    statuses = [desk.send_tip("from " + desk.name, 30)[0] for desk in network.desks]
    return not has_recovered, f"all nodes have the roster and are ready within 120 s: {bool(has_recovered)}; tips got {statuses}"


run_test(test)
