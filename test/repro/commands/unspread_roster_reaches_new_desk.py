#!/usr/bin/env python3
"""A new desk gets a roster that no relay has. After the loss of the operator's host, it keeps that beside the network's roster of the same serial.

The desk is listed while it is off, and returns while the directory node is cut off. In the control, that node has published nothing since.
"""

import os
import signal
import subprocess
import time

from harness import edit_directory_firewall, require, run_test

SERVICE_GROUP = 61000


def edit_firewall(action):
    edit_directory_firewall(action)
    subprocess.run(["iptables", "-w", action, "OUTPUT", "-p", "tcp", "--dport", "8000:8999",
                    "-m", "owner", "--gid-owner", str(SERVICE_GROUP), "-j", "REJECT", "--reject-with", "tcp-reset"], check=True)


def read_roster_file(desk):
    with open(os.path.join(desk.directory, "roster.bin"), "rb") as file:
        return file.read()


def test(network, is_control):
    backup_directory = os.path.join(network.root, "backup")
    network.initialize()
    own_group = os.getgid()
    os.setgid(SERVICE_GROUP)
    network.start_service()
    os.setgid(own_group)
    for index in range(4):
        network.admit_desk(f"relay{index}")
    network.wait_until_settled()
    relays = list(network.desks)
    network.run_operator("set", "max_broadcast_rate=300")
    time.sleep(0.5)
    desk = network.admit_desk("North", relay="no")
    require(lambda: network.list_desks()["North"]["state"] == "member", 20, "the desk has checked in")
    desk.stop(signal.SIGKILL)
    network.wait_until_settled(relays)
    network.run_operator("backup", backup_directory)
    serial = relays[0].get_serial()
    edit_firewall("-A")
    if not is_control:
        network.run_operator("set", "max_broadcast_rate=400")
        require(lambda: network.get_health()["published_serial"] > serial, 20, "a roster is published")
    desk.start()
    time.sleep(1.5)
    desk.stop(signal.SIGKILL)

    network.restore_backup(backup_directory)
    edit_firewall("-D")
    network.start_service()
    require(lambda: "No roster is known" in network.run_operator("recover").stdout, 0, "no relay has the last roster")
    require(lambda: relays[0].get_serial() > serial, 60, "a roster has the directory node's new onion key")
    network.wait_until_settled(relays)
    desk.start()
    network.wait_until_settled()
    time.sleep(3)
    is_forked = read_roster_file(desk) != read_roster_file(relays[0])
    return is_forked, f"the desk and a relay have different rosters with serial {desk.get_serial()}: {is_forked}"


run_test(test)
