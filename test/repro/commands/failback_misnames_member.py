#!/usr/bin/env python3
"""O13: after a failback, the name of a desk that only the cut-off host has listed belongs to another desk's key.

With --shorter, the standby admits nobody, so the network's roster is shorter than the primary's.
In the control, the primary lists no desk while it is cut off.
"""

import os
import subprocess
import sys

from harness import log, require, run_test
from partition import edit_service_firewall, use_service_group


def test(network, is_control):
    use_service_group(network)
    network.create()
    members = list(network.desks)
    backup_directory, primary_directory = os.path.join(network.root, "backup"), network.state_directory
    network.run_operator("backup", backup_directory)

    lost_desk = network.create_desk("South")
    lost_desk.join(network.invite(lost_desk.name), "--relay", "no")
    for chain in ("INPUT", "OUTPUT"):  # The join service stays reachable.
        subprocess.run(["iptables", "-w", "-I", chain, *"-p tcp -m multiport --ports 7411 -j ACCEPT".split()], check=True)
    edit_service_firewall("-A")
    if not is_control:
        lost_desk.start()
        require(lambda: network.get_health()["member_count"] == 6, 30, "the primary lists the desk")
        lost_desk.stop()
    network.stop_service()
    edit_service_firewall("-D")

    network.state_directory = backup_directory
    network.start_service()
    network.run_operator("recover")
    network.run_operator("set", "max_broadcast_rate=400")  # any roster
    network.wait_until_settled(members)
    if "--shorter" not in sys.argv:
        members.append(network.admit_desk("North", "no"))
    network.run_operator("set", "max_broadcast_rate=300")
    network.wait_until_settled(members)
    network.stop_service()

    network.state_directory = primary_directory
    network.start_service()
    log(network.run_operator("status", "--wait", "10s", check=False).stdout)
    log(network.run_operator("recover", "--roster", os.path.join(members[0].directory, "data", "rosters")).stdout)
    result = network.run_operator("revoke", lost_desk.name, check=False)
    log(result.stdout + result.stderr)
    network.wait_until_settled(members[:4])
    status = members[-1].send_tip("after the failback", 60)[0]
    return status != 201, f"after the revocation of {lost_desk.name}, the tip of {members[-1].name} got {status}"


run_test(test)
