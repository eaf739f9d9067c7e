#!/usr/bin/env python3
"""D15: a desk that was cut off spreads a roster that the service withholds from its new relays.

A firewall drops the directory node's traffic with peers, the join service stays reachable, and new
relays start. One desk that does not relay loses its peers for a while. The control omits that outage.
"""

import os
import subprocess
import time

from harness import edit_directory_firewall, log, run_test, wait_until

NEW_RELAY_COUNT = 5
SERVICE_GROUP, DESK_GROUP = 61000, 61001
OUTAGE_TIMEOUT_S = 45


def edit_group_firewall(action, group):
    for protocol in ("tcp", "udp"):
        subprocess.run(["iptables", "-w", action, "OUTPUT", "-p", protocol, "--dport", "8000:8999",
                        "-m", "owner", "--gid-owner", str(group), "-j", "DROP"], check=True)


def start_in_group(group, start):
    own_group = os.getgid()
    os.setgid(group)
    start()
    os.setgid(own_group)


def test(network, is_control):
    network.initialize()
    start_in_group(SERVICE_GROUP, network.start_service)
    old_relays = [network.admit_desk(f"old{index}") for index in range(4)]
    laptop = network.create_desk("laptop")
    laptop.join(network.invite(laptop.name), "--relay", "no")
    start_in_group(DESK_GROUP, laptop.start)
    network.wait_until_settled()
    network.appoint_directories(old_relays)
    old_serial = laptop.get_serial()
    new_relays = [network.create_desk(f"new{index}") for index in range(NEW_RELAY_COUNT)]
    for desk in new_relays:
        desk.join(network.invite(desk.name), "--relay", "yes")
    edit_directory_firewall("-A")
    edit_group_firewall("-A", SERVICE_GROUP)
    for desk in new_relays:
        desk.start()
    wait_until(lambda: len(network.read_roster()["domains"]) == 1 + len(network.desks), 60)  # No roster follows without the directories.

    if not is_control:
        edit_group_firewall("-A", DESK_GROUP)
    wait_until(lambda: laptop.get_serial() > old_serial, OUTAGE_TIMEOUT_S)
    if not is_control:
        edit_group_firewall("-D", DESK_GROUP)
    time.sleep(40)
    log({desk.name: (desk.get_serial(), desk.list_warnings()) for desk in network.desks})
    status, answer = old_relays[0].send_tip("during the directory's outage", 60)
    ready_count = sum(bool(desk.is_ready()) for desk in network.desks)
    return status != 201, f"the tip got {status} {answer}; {ready_count} of {len(network.desks)} running desks are ready"


run_test(test)
