#!/usr/bin/env python3
"""O2, O13: after a failback, recover lists one key at two indexes, and all commands find registry.db damaged.

Two desks join, the state directory is copied to a standby, and both check in at the cut-off primary. Only the
second runs while the standby serves. In the control, only the first does, so that it has one index at both hosts.
"""

import os
import shutil
import subprocess

from harness import log, require, run_test, wait_until
from partition import edit_service_firewall, use_service_group


def run_and_log(network, *arguments):
    result = network.run_operator(*arguments, check=False)
    log(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")


def test(network, is_control):
    use_service_group(network)
    network.create()
    relays = list(network.desks)
    revoked_desk = network.admit_desk("West", "no")
    network.wait_until_settled()
    new_desks = [network.create_desk(name) for name in ("North", "South")]
    for desk in new_desks:
        desk.join(network.invite(desk.name), "--relay", "no")
    primary_directory = network.state_directory
    network.stop_service()
    standby_directory = shutil.copytree(primary_directory, os.path.join(network.root, "standby"))
    network.start_service()
    network.wait_until_settled(relays)

    for chain in ("INPUT", "OUTPUT"):  # The join service stays reachable.
        subprocess.run(["iptables", "-w", "-I", chain, *"-p tcp -m multiport --ports 7411 -j ACCEPT".split()], check=True)
    edit_service_firewall("-A")
    for member_count, desk in enumerate(new_desks, 7):
        desk.start()
        require(lambda: network.get_health()["member_count"] == member_count, 30, "the primary lists the desk")
        desk.stop()
    network.stop_service()
    edit_service_firewall("-D")

    network.state_directory = standby_directory
    network.start_service()
    run_and_log(network, "readmit", "--invitations")
    member = new_desks[0 if is_control else 1]
    member.start()
    network.wait_until_settled(relays + [member])
    network.stop_service()

    network.state_directory = primary_directory
    network.start_service()
    run_and_log(network, "recover", "--roster", os.path.join(relays[0].directory, "data", "rosters"))
    wait_until(lambda: network.is_settled(relays), 15)
    run_and_log(network, "revoke", revoked_desk.name)
    wait_until(lambda: "revoked" in revoked_desk.list_warnings(), 20)
    status = revoked_desk.send_tip("after the revocation", 60)[0]
    result = network.run_operator("list", check=False)
    return status != 403, f"the revoked desk's tip got {status}; list exited with {result.returncode} {result.stderr.strip()}"


run_test(test)
