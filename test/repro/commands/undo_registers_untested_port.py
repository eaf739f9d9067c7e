#!/usr/bin/env python3
"""After an undo, the join of a running relay registers the backup's port without a test.

The relay has moved to another port since the backup. In the control, its node is stopped for the join.
"""

import os

from harness import require, run_test

NEW_PORT = 9000


def test(network, is_control):
    network.create(5)
    desk, backup_directory = network.desks[0], os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    serial = desk.get_serial()
    desk.join(network.run_operator("rotate", desk.name).stdout.strip(), "--port", str(NEW_PORT))
    require(lambda: desk.get_serial() > serial, 60, "the new port is in force")
    network.wait_until_settled()
    network.restore_backup(backup_directory)
    network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    network.run_operator("recover", "--roster", os.path.join(desk.directory, "data", "rosters"))
    network.start_service()
    network.wait_until_settled(network.desks[1:])
    if is_control:
        desk.stop()
    invitation = network.run_operator("rotate", desk.name).stdout.strip()
    result = network.run_command("join", "--config", desk.config_file, invitation, check=False)
    output = " ".join((result.stdout + result.stderr).split())
    is_correct = f":{NEW_PORT}" in output if result.returncode == 0 else "port is in use" in output
    return not is_correct, f"join exited with {result.returncode}: {output}"


run_test(test)
