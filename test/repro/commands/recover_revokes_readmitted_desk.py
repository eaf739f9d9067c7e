#!/usr/bin/env python3
"""`recover` revokes a member whose first invitation was cancelled and replaced before the backup.

The desk runs `join` before the backup, or after it with --identify. The control omits the `revoke`.
"""

import os
import sys

from harness import log, require, run_test


def test(network, is_control):
    uses_identify = "--identify" in sys.argv
    network.create()
    relays = list(network.desks)
    network.invite("desk")
    if not is_control:
        network.run_operator("revoke", "desk")
    invitation = network.run_operator("rotate", "desk").stdout.strip()
    desk = network.create_desk("desk")
    backup_directory = os.path.join(network.root, "backup")
    if not uses_identify:
        desk.join(invitation, "--relay", "no")
    network.run_operator("backup", backup_directory)
    if uses_identify:
        desk.join(invitation, "--relay", "no")
    desk.start()
    network.wait_until_settled()
    index, serial = network.list_desks()["desk"]["index"], desk.get_serial()

    network.restore_backup(backup_directory)
    network.start_service()
    log(network.run_operator("recover").stdout.strip())
    if uses_identify:
        log(network.run_operator("identify", index, "desk").stdout.strip())
    require(lambda: network.read_roster()["serial"] > serial, 60, "the service publishes a roster")
    network.wait_until_settled(relays)
    state, status = network.list_desks()["desk"]["state"], desk.send_tip("after recover")[0]
    return state != "member" or status == 403, f"the desk's state is {state}, and its tip got {status}"


run_test(test)
