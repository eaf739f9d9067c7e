#!/usr/bin/env python3
"""O12: a backup from after `recover --no-network` publishes without the network, and undoes a later revocation.

The control leaves out `recover --no-network`.
"""

import os
import subprocess
import time

from harness import edit_directory_firewall, log, require, run_test, wait_until

SERVICE_GROUP = 61000


def start_service_in_group(network):
    own_group = os.getgid()
    os.setgid(SERVICE_GROUP)
    network.start_service()
    os.setgid(own_group)


def edit_firewall(action):
    edit_directory_firewall(action)
    subprocess.run(["iptables", "-w", action, "OUTPUT", "-p", "tcp", "--dport", "8000:8999",
                    "-m", "owner", "--gid-owner", str(SERVICE_GROUP), "-j", "DROP"], check=True)


def test(network, is_control):
    network.create(5)
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    for relay in relays[2:]:
        relay.stop()
    require(lambda: not network.get_health().get("ready"), 60, "the directory node has lost its majority")
    time.sleep(5)
    if not is_control:
        network.run_operator("recover", "--no-network")
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    for relay in relays[2:]:
        relay.start()
    network.wait_until_settled()
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    revoked_serial, member_count = relays[0].get_serial(), relays[0].get_status()["member_count"]
    require(lambda: desk.send_tip("while revoked")[0] == 403, 30, "the desk is revoked")

    network.restore_backup(backup_directory)
    edit_firewall("-A")  # The new host's firewall is not configured yet.
    start_service_in_group(network)
    for rate in (400, 300):
        log(network.run_operator("set", f"max_broadcast_rate={rate}").stdout.strip())
        time.sleep(8)
    log(f"the network has serial {revoked_serial}; the service has published {network.read_roster()['serial']}")
    edit_firewall("-D")
    wait_until(desk.is_ready, 60)
    status = desk.send_tip("after the restoration", 60)[0]
    return status != 403 or relays[0].get_serial() != revoked_serial, (
        f"before recover, a relay went from serial {revoked_serial} to {relays[0].get_serial()}, and from {member_count} to "
        f"{relays[0].get_status()['member_count']} members; the revoked desk's tip got {status}")


run_test(test)
