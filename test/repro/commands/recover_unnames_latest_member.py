#!/usr/bin/env python3
"""O2, O13: recover takes the name from the last desk that joined before the backup, and drops its stored revocation.

After the backup, that desk gets a new key and the serial jumps: by a move of the state directory, or with --signing-key
by a new signing key. There is only ever one service. In the control, the serial does not jump.
"""

import os
import shutil
import sys

from harness import log, require, run_test, wait_until


def test(network, is_control):
    network.create()
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    require(lambda: desk.send_tip("before the backup", 60)[0] == 201, 90, "the member sends")
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)

    replaces_signing_key = "--signing-key" in sys.argv and not is_control
    if replaces_signing_key:
        network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    elif not is_control:
        network.stop_service()
        network.state_directory = shutil.copytree(network.state_directory, os.path.join(network.root, "moved"))
        network.start_service()
    network.wait_until_settled()
    desk.join(network.run_operator("rotate", desk.name).stdout.strip())
    require(lambda: "the new key is in force" in open(desk.log_file).read().partition("node started")[2], 60, "the key changes")
    network.wait_until_settled()

    network.restore_backup(backup_directory)
    network.start_service()
    require(lambda: network.get_health().get("serial_in_force") == desk.get_serial(), 60, "the directory node has the roster")
    result = network.run_operator("revoke", desk.name, check=False)
    log(f"revoke exited with {result.returncode}: {result.stdout}{result.stderr}")
    log(network.run_operator("recover").stdout)
    if replaces_signing_key:
        network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    network.wait_until_settled(relays)
    log(network.run_operator("list").stdout)
    wait_until(lambda: "revoked" in desk.list_warnings(), 15)
    status = desk.send_tip("after the revocation", 60)[0]
    return status != 403, f"list shows {desk.name} as {network.list_desks()[desk.name]['state']}, and its tip got {status}"


run_test(test)
