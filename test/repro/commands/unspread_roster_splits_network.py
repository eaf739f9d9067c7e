#!/usr/bin/env python3
"""Relays that start while the directory node is cut off form a second network that accepts tips.

A firewall drops the directory node's traffic with peers, and the join service stays reachable.
The control has no firewall rule.
"""

import os
import subprocess
import time

from harness import SetupError, edit_directory_firewall, log, require, run_test, wait_until

NEW_RELAY_COUNT = 9
SERVICE_GROUP = 61000
DELIVERY_DEADLINE_S = 30
SPLIT_DURATION_S = 75
RECOVERY_TIMEOUT_S = 90


def list_missing_tips(desks, tips):
    return [(desk.name, tip) for desk in desks for tip in sorted(set(tips) - set(desk.list_payloads()))]


def edit_firewall(action):
    """Also covers the links that the directory node dials, by the service's group ID."""
    edit_directory_firewall(action)
    subprocess.run(["iptables", "-w", action, "OUTPUT", "-p", "tcp", "--dport", "8000:8999",
                    "-m", "owner", "--gid-owner", str(SERVICE_GROUP), "-j", "DROP"], check=True)


def test(network, is_control):
    network.initialize()
    own_group = os.getgid()
    os.setgid(SERVICE_GROUP)
    network.start_service()
    os.setgid(own_group)
    old_desks = [network.admit_desk(f"old{index}") for index in range(4)]
    network.wait_until_settled()
    network.appoint_directories(old_desks)
    new_desks = [network.create_desk(f"new{index}") for index in range(NEW_RELAY_COUNT)]
    for desk in new_desks:
        desk.join(network.invite(desk.name), "--relay", "yes")
    if not is_control:
        edit_firewall("-A")
    for desk in new_desks:
        desk.start()
    wait_until(lambda: all(desk.is_ready() for desk in new_desks), 45)
    ready_desks = [desk for desk in network.desks if desk.is_ready()]
    log(f"serials of the ready desks: { {desk.name: desk.get_serial() for desk in ready_desks} }")
    time.sleep(10)

    accepted_tips = []
    for desk in (old_desks[0], new_desks[0]):
        tip = "from " + desk.name
        status = desk.send_tip(tip, 60)[0]
        log(f"{desk.name} answered {status}, with the warnings {desk.list_warnings()}")
        if status == 201:
            accepted_tips.append(tip)
    if not accepted_tips:
        raise SetupError("no tip was accepted")
    wait_until(lambda: not list_missing_tips(ready_desks, accepted_tips), DELIVERY_DEADLINE_S)
    late_tips = list_missing_tips(ready_desks, accepted_tips)

    if not is_control:
        time.sleep(SPLIT_DURATION_S - DELIVERY_DEADLINE_S if late_tips else 0)
        edit_firewall("-D")
    require(lambda: len({desk.get_serial() for desk in network.desks}) == 1, 100, "all desks have one roster")
    wait_until(lambda: not list_missing_tips(network.desks, accepted_tips), RECOVERY_TIMEOUT_S)
    lost_tips = list_missing_tips(network.desks, accepted_tips)
    gap_count = sum("payload" not in entry for desk in network.desks for entry in desk.list_entries())
    log(f"missing at the end: {lost_tips}")
    return bool(late_tips or lost_tips), (
        f"{len(accepted_tips)} tips were accepted; {len(late_tips)} deliveries were missing at {len(ready_desks)} ready desks "
        f"after {DELIVERY_DEADLINE_S} s, and {len(lost_tips)} at the end, with {gap_count} gaps")


run_test(test)
