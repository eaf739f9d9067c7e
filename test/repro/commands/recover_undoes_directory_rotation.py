#!/usr/bin/env python3
"""`recover` silently undoes a `rotate directory` that succeeded on the restored registry.

The control runs the two commands in the other order.
"""

import os

from harness import list_warning_codes, log, require, run_test, wait_until


def test(network, is_control):
    network.create()
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    network.admit_desk("later", "no")
    network.wait_until_settled()
    network.restore_backup(backup_directory)
    network.start_service()
    require(lambda: network.get_health().get("ready"), 60, "the directory node is ready")
    if is_control:
        network.run_operator("recover")
    rotation = network.run_operator("rotate", "directory", check=is_control)
    if rotation.returncode != 0:
        return False, f"rotate directory was refused: {rotation.stderr.strip()!r}"
    if not is_control:
        log(network.run_operator("recover").stdout.strip())
    pending_key_file = os.path.join(network.state_directory, "directory", "node.key.pending")
    is_replaced = bool(wait_until(lambda: not os.path.exists(pending_key_file), 45))
    health = network.get_health()
    return not is_replaced, (f"the new key is in force: {is_replaced}; unpublished_changes is {health['unpublished_changes']}, "
                             f"and the warnings are {list_warning_codes(health)}")


run_test(test)
