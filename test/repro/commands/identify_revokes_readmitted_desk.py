#!/usr/bin/env python3
"""O13: identify revokes a member whose first invitation was cancelled before the backup.

The control does not cancel the first invitation.
"""

import os

from harness import log, require, run_test


def test(network, is_control):
    network.create()
    relays = list(network.desks)
    network.appoint_directories(relays)
    network.invite("North")
    if not is_control:
        network.run_operator("revoke", "North")
    network.wait_until_settled()
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    desk = network.admit_desk("North", "no", network.run_operator("rotate", "North").stdout.strip())
    network.wait_until_settled()

    network.restore_backup(backup_directory)
    network.start_service()
    log(network.run_operator("recover").stdout)
    network.wait_until_settled()
    require(lambda: desk.send_tip("before identify")[0] == 201, 60, "the recovered member's tip is accepted")
    log(network.run_operator("identify", str(desk.get_status()["index"]), desk.name).stdout.strip())
    readmission = network.run_operator("readmit", desk.name, check=False)
    network.wait_until_settled(relays)
    status = desk.send_tip("after identify", 60)[0]
    return status == 403, (f"after identify, the desk's state is {network.list_desks()[desk.name]['state']} and its tip got {status}; "
                           f"readmit exited with {readmission.returncode}")


run_test(test)
