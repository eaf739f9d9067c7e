#!/usr/bin/env python3
"""D14: an activation by a fast host clock is not undone if the pending roster follows a restoration's serial gap.

A desk starts with its clock an hour ahead, 7 s before its network is up. It is then busy for the whole activation delay.
In the control, the service's state directory is not copied, so the pending roster has the next serial.
With --rotate, the signing key is replaced instead.
"""

import os
import shutil
import subprocess
import sys
import time

from harness import require, run_test, wait_until
from partition import SERVICE_GROUP_ID, start_at_site


def edit_desk_firewall(action, desk):
    rules = [f"OUTPUT -m owner --gid-owner {SERVICE_GROUP_ID} -j DROP", f"INPUT -p udp --dport {desk.port} -j DROP"]
    for rule in rules:
        subprocess.run(["iptables", "-w", action, *rule.split()], check=True)


def test(network, is_control):
    network.create(6)
    desk, other_desk = network.desks[:2]
    serial = desk.get_serial()
    network.stop_service()
    if "--rotate" in sys.argv:
        network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    elif not is_control:
        network.state_directory = shutil.copytree(network.state_directory, os.path.join(network.root, "moved"))
    network.activation_delay = "15m"  # the default from 1,000 members on
    network.run_operator("set", "max_broadcast_rate=400")  # any roster
    network.start_service()
    require(lambda: network.get_health()["published_serial"] > serial, 60, "a roster is pending")
    time.sleep(5)
    desk.stop()
    edit_desk_firewall("-A", desk)
    network.clock_offset_s = 3600
    start_at_site(desk)
    time.sleep(7)
    edit_desk_firewall("-D", desk)
    is_ready = wait_until(desk.is_ready, 180)
    return not is_ready, (f"the desk uses roster {desk.get_serial()}, and the others {other_desk.get_serial()}; "
                          f"its warnings are {desk.list_warnings()}, and its tip got {desk.send_tip('tip')[0]}")


run_test(test)
