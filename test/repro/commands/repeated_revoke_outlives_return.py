#!/usr/bin/env python3
"""O13: after a snapshot, recover revokes a desk that has returned, if `revoke` had been run twice for it.

The control runs `revoke` once.
"""

import os
import shutil

from harness import log, require, run_test


def test(network, is_control):
    network.create()
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    for _ in range(1 if is_control else 2):
        network.run_operator("revoke", desk.name)
        network.wait_until_settled(relays)
    snapshot_directory = os.path.join(network.root, "snapshot")
    shutil.copytree(network.state_directory, snapshot_directory)

    desk.join(network.run_operator("rotate", desk.name).stdout.strip())
    require(desk.is_ready, 60, "the desk has returned")
    network.wait_until_settled()

    network.restore_backup(snapshot_directory)
    network.start_service()
    require(lambda: network.get_health().get("serial_in_force") == desk.get_serial(), 60, "the directory node has the roster")
    output = network.run_operator("recover").stdout
    log(output)
    network.wait_until_settled(relays)
    status = desk.send_tip("after recover", 60)[0]
    state = network.list_desks()[desk.name]["state"]
    return state != "member", f"list shows {state}; the desk's tip got {status}; recover named it: {desk.name in output}"


run_test(test)
