#!/usr/bin/env python3
"""O10: `identify` drops the new key with which a recovered member has joined, so its old key stays in force.

The control runs `identify` first.
"""

import os

from harness import run_test, wait_until


def test(network, is_control):
    backup_directory = os.path.join(network.root, "backup")
    network.create()
    network.run_operator("backup", backup_directory)
    desk = network.admit_desk("North", relay="no")
    network.wait_until_settled()
    network.restore_backup(backup_directory)
    network.start_service()
    network.run_operator("recover")
    network.wait_until_settled()
    desk.stop()
    if is_control:
        network.run_operator("identify", "5", "North")
    name = next(name for name, row in network.list_desks().items() if row["index"] == "5")
    desk.join(network.run_operator("rotate", name).stdout.strip())
    if not is_control:
        network.run_operator("identify", "5", "North")
    desk.start()
    has_new_key = bool(wait_until(lambda: not os.path.exists(os.path.join(desk.directory, "node.key.pending")), 40))
    return not has_new_key, f"the new key is in force: {has_new_key}; the desk warns {desk.list_warnings()}"


run_test(test)
