#!/usr/bin/env python3
"""O2: a snapshot from between `recover --no-network` and the start of `serve` undoes a later revocation.

The control takes the snapshot just before `recover --no-network`.
"""

import os
import shutil
import subprocess
import time

from harness import edit_directory_firewall, list_warning_codes, log, require, run_test, wait_until

SERVICE_GROUP = 61000


def edit_firewall(action):
    edit_directory_firewall(action)
    subprocess.run(["iptables", "-w", action, "OUTPUT", "-p", "tcp", "--dport", "8000:8999",
                    "-m", "owner", "--gid-owner", str(SERVICE_GROUP), "-j", "DROP"], check=True)


def test(network, is_control):
    network.create(5)
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    network.stop_service()
    for relay in relays[2:]:
        relay.stop()
    snapshot_directory = os.path.join(network.root, "snapshot")
    if is_control:
        shutil.copytree(network.state_directory, snapshot_directory)
    network.run_operator("recover", "--no-network")
    if not is_control:
        shutil.copytree(network.state_directory, snapshot_directory)
    network.start_service()
    for relay in relays[2:]:
        relay.start()
    network.wait_until_settled()
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    require(lambda: desk.send_tip("while revoked")[0] == 403, 30, "the desk is revoked")
    revocation_serial = relays[0].get_serial()

    network.restore_backup(snapshot_directory)
    edit_firewall("-A")  # The new host's firewall is not configured yet.
    own_group = os.getgid()
    os.setgid(SERVICE_GROUP)
    network.start_service()
    os.setgid(own_group)
    for rate in (400, 300):
        network.run_operator("set", f"max_broadcast_rate={rate}")
        time.sleep(8)
    log(f"the network has serial {revocation_serial}; the service has published {network.read_roster()['serial']}")
    edit_firewall("-D")
    wait_until(desk.is_ready, 60)
    status = desk.send_tip("after the restoration", 60)[0]
    return status != 403 or relays[0].get_serial() != revocation_serial, (
        f"a relay went from serial {revocation_serial} to {relays[0].get_serial()} and has {relays[0].get_status()['member_count']} members; "
        f"the revoked desk's tip got {status}; the service warns {list_warning_codes(network.get_health())}")


run_test(test)
