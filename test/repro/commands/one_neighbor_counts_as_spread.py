#!/usr/bin/env python3
"""D1, D5: new relays form a second network if one old relay is cut off together with the directory node.

A firewall separates both from the other five old relays, and nine new relays start. The control has no firewall rule.
"""

import os
import subprocess
import time

from harness import SetupError, log, run_test, wait_until

OLD_RELAY_COUNT, NEW_RELAY_COUNT = 5, 9
MINORITY_GROUP, MAJORITY_GROUP = 61000, 61001
LINK_TIMEOUT_S = 20
DELIVERY_DEADLINE_S = 30


def drop_traffic(group, ports):
    for protocol in ("tcp", "udp"):
        subprocess.run(["iptables", "-w", "-A", "OUTPUT", "-p", protocol, "-m", "multiport", "--dports", ",".join(map(str, ports)),
                        "-m", "owner", "--gid-owner", str(group), "-j", "DROP"], check=True)


def list_missing_tips(desks, tips):
    return [(desk.name, tip) for desk in desks for tip in sorted(set(tips) - set(desk.list_payloads()))]


def test(network, is_control):
    network.initialize()
    own_group = os.getgid()
    os.setgid(MINORITY_GROUP)
    network.start_service()
    neighbor = network.admit_desk("neighbor")
    os.setgid(MAJORITY_GROUP)
    old_relays = [network.admit_desk(f"old{index}") for index in range(OLD_RELAY_COUNT)]
    os.setgid(own_group)
    network.wait_until_settled()
    network.appoint_directories(old_relays)
    new_relays = [network.create_desk(f"new{index}") for index in range(NEW_RELAY_COUNT)]
    for desk in new_relays:
        desk.join(network.invite(desk.name), "--relay", "yes")
    if not is_control:
        drop_traffic(MINORITY_GROUP, [desk.port for desk in old_relays])
        drop_traffic(MAJORITY_GROUP, [7410, neighbor.port])
    time.sleep(LINK_TIMEOUT_S)
    for desk in new_relays:
        desk.start()
    wait_until(lambda: all(desk.is_ready() for desk in new_relays), 45)
    ready_desks = [desk for desk in network.desks if desk.is_ready()]
    log(f"serials of the ready desks: { {desk.name: desk.get_serial() for desk in ready_desks} }")
    time.sleep(10)

    accepted_tips = []
    for desk in (old_relays[0], new_relays[0]):
        status = desk.send_tip("from " + desk.name, 60)[0]
        log(f"{desk.name} answered {status}")
        if status == 201:
            accepted_tips.append("from " + desk.name)
    if not accepted_tips:
        raise SetupError("no tip was accepted")
    readers = [desk for desk in ready_desks if desk is not neighbor]
    wait_until(lambda: not list_missing_tips(readers, accepted_tips), DELIVERY_DEADLINE_S)
    late_tips = list_missing_tips(readers, accepted_tips)
    return bool(late_tips), (f"{len(accepted_tips)} tips were accepted; {len(late_tips)} deliveries were missing "
                             f"at {len(readers)} ready desks after {DELIVERY_DEADLINE_S} s")


run_test(test)
