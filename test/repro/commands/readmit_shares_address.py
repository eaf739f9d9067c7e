#!/usr/bin/env python3
"""`readmit` lists a relay at an address that another relay has taken. In the control, that relay takes another port."""

import os

from harness import run_test


def test(network, is_control):
    network.create(5)
    desk, backup_directory = network.desks[0], os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(network.desks[1:])
    desk.stop()
    network.restore_backup(backup_directory)
    network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    network.run_operator("recover", "--roster", os.path.join(network.desks[1].directory, "data", "rosters"))
    network.start_service()
    network.wait_until_settled(network.desks[1:])
    successor = network.create_desk("successor")
    if not is_control:
        successor.port = desk.port
    successor.join(network.invite(successor.name), "--relay", "yes")
    successor.start()
    network.wait_until_settled(network.desks[1:])
    network.run_operator("readmit", desk.name)
    network.wait_until_settled(network.desks[1:])
    names = [name for name, row in network.list_desks().items() if f"127.0.0.1:{desk.port}" in row.values()]
    return len(names) != 1, f"the relays at port {desk.port} are {names}"


run_test(test)
