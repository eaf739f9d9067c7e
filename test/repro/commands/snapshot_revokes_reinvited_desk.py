#!/usr/bin/env python3
"""O13: after a snapshot, recover silently revokes a member whose first invitation had been cancelled.

The control restores a backup of the same moment in place of the snapshot.
"""

import os
import shutil

from harness import log, require, run_test


def test(network, is_control):
    network.create()
    relays = list(network.desks)
    network.invite("North")
    network.run_operator("revoke", "North")
    network.wait_until_settled()
    desk = network.create_desk("North")
    desk.join(network.run_operator("rotate", desk.name).stdout.strip(), "--relay", "no")
    copy_directory = os.path.join(network.root, "copy")
    network.stop_service()
    if is_control:
        network.run_operator("backup", copy_directory)
    else:
        shutil.copytree(network.state_directory, copy_directory)
    network.start_service()
    desk.start()
    network.wait_until_settled()
    require(lambda: desk.send_tip("before the restoration")[0] == 201, 60, "the member's tip is accepted")

    network.restore_backup(copy_directory)
    network.start_service()
    output = network.run_operator("recover").stdout
    log(output)
    network.wait_until_settled(relays)
    status = desk.send_tip("after recover", 60)[0]
    return status == 403, (f"the member's state is {network.list_desks()[desk.name]['state']}, and its tip got {status}; "
                           f"recover named it: {desk.name in output}")


run_test(test)
