#!/usr/bin/env python3
"""O2, O13: revoke exits with 0 on a restored snapshot, and the desk stays a member after recover.

The desk was only invited at the snapshot. The operator repeats its revocation before starting
the service. The control uses the backup command instead of a snapshot.
"""

import os
import shutil

from harness import log, require, run_test


def test(network, is_control):
    network.create()
    relays = list(network.desks)
    invitation = network.invite("North")
    copy_directory = os.path.join(network.root, "copy")
    if is_control:
        network.run_operator("backup", copy_directory)
    else:
        network.stop_service()
        shutil.copytree(network.state_directory, copy_directory)
        network.start_service()
    desk = network.admit_desk("North", "no", invitation)
    require(desk.is_ready, 60, "the desk is ready")
    network.wait_until_settled()

    network.restore_backup(copy_directory)
    result = network.run_operator("revoke", desk.name, check=False)
    log(f"revoke: {result.stdout}{result.stderr}")
    network.start_service()
    require(lambda: network.get_health().get("serial_in_force") == desk.get_serial(), 60, "the directory node has the roster")
    log(network.run_operator("recover").stdout)
    network.wait_until_settled(relays)
    status = desk.send_tip("after the revocation", 60)[0]
    return result.returncode == 0 and status == 201, (
        f"revoke exited with {result.returncode}; list shows {network.list_desks()[desk.name]['state']}; the desk's tip got {status}")


run_test(test)
