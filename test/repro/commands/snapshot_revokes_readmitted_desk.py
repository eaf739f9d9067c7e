#!/usr/bin/env python3
"""O13: after a snapshot is restored, recover revokes a desk that had returned with a new key.

The snapshot is taken between revoke and rotate. The control uses the backup command instead.
"""

import os
import shutil

from harness import list_warning_codes, log, require, run_test


def test(network, is_control):
    network.create()
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    copy_directory = os.path.join(network.root, "copy")
    if is_control:
        network.run_operator("backup", copy_directory)
    else:
        network.stop_service()
        shutil.copytree(network.state_directory, copy_directory, ignore=shutil.ignore_patterns("*.sock"))
        network.start_service()
    desk.join(network.run_operator("rotate", desk.name).stdout.strip(), "--relay", "no")
    require(lambda: network.list_desks()[desk.name]["state"] == "member", 60, "the desk has checked in")
    network.wait_until_settled()

    network.restore_backup(copy_directory)
    network.start_service()
    require(lambda: network.get_health().get("serial_in_force") == desk.get_serial(), 60, "the directory node has the roster")
    log(list_warning_codes(network.get_health()))
    output = network.run_operator("recover").stdout
    log(output)
    network.wait_until_settled(relays)
    state = network.list_desks()[desk.name]["state"]
    status = desk.send_tip("after recover")[0]
    return state != "member", f"the desk is {state}, and its tip got {status}; recover named it: {desk.name in output}"


run_test(test)
