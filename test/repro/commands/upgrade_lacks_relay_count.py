#!/usr/bin/env python3
"""D1, D5: after the upgrade from 5e65a64, one old relay suffices to release a roster to new relays, which form a second network.

A firewall separates the directory node and one relay from five others, and nine new relays start.
The control publishes one roster between the upgrade and the partition.
PREVIOUS_BINARY_DIRECTORY names the programs of 5e65a64.
"""

import os
import subprocess
import time

from harness import SetupError, log, require, run_test, wait_until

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
    new_binary, network.binary = network.binary, os.path.join(os.environ["PREVIOUS_BINARY_DIRECTORY"], "treecast")
    network.initialize()
    own_group = os.getgid()
    os.setgid(MINORITY_GROUP)
    network.start_service()
    neighbor = network.admit_desk("neighbor")
    os.setgid(MAJORITY_GROUP)
    old_relays = [network.admit_desk(f"old{index}") for index in range(OLD_RELAY_COUNT)]
    os.setgid(own_group)
    network.wait_until_settled()
    network.binary = new_binary
    for desk in network.desks:
        desk.stop()
        os.setgid(MINORITY_GROUP if desk is neighbor else MAJORITY_GROUP)
        desk.start()
    network.stop_service()
    os.setgid(MINORITY_GROUP)
    network.start_service()
    os.setgid(own_group)
    network.wait_until_settled()
    network.run_operator("directories", "appoint", "--operator-key", network.operator_key_file, "directory", *(desk.name for desk in old_relays[:3]))
    if is_control:
        network.run_operator("set", "max_broadcast_rate=400")
    network.wait_until_settled()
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
