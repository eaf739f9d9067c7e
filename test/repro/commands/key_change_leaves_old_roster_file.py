#!/usr/bin/env python3
"""A desk that changed its key while the join service was unreachable cannot start after losing `data_dir`.

The control leaves the join service reachable.
"""

import os
import shutil
import subprocess

from harness import require, run_test, wait_until


def edit_join_firewall(action):
    subprocess.run(["iptables", "-w", action, "INPUT", "-p", "tcp", "--dport", "7411", "-j", "REJECT"], check=True)


def test(network, is_control):
    network.activation_delay = "8s"
    network.create()
    desk = network.desks[0]
    # A pending roster keeps the service from listing the key at the first check-in.
    serial = network.read_roster()["serial"]
    network.run_operator("set", "max_broadcast_rate=400")
    require(lambda: network.read_roster()["serial"] > serial, 30, "a roster is pending")
    desk.join(network.run_operator("rotate", desk.name).stdout.strip())
    require(lambda: network.list_desks()[desk.name]["state"] == "member", 20, "the desk has checked in")
    if not is_control:
        edit_join_firewall("-A")
    require(lambda: not os.path.exists(os.path.join(desk.directory, "node.key.pending")), 90, "the new key is in force")
    if not is_control:
        edit_join_firewall("-D")
    network.wait_until_settled()

    desk.stop()
    shutil.rmtree(os.path.join(desk.directory, "data"))
    desk.start()
    is_ready = bool(wait_until(desk.is_ready, 45))
    with open(desk.log_file) as file:
        last_line = file.read().splitlines()[-1]
    return not is_ready, f"ready: {is_ready}; exit code: {desk.process.poll()}; the last line is {last_line!r}"


run_test(test)
