#!/usr/bin/env python3
"""O2: after `recover --no-network`, a later `recover` drops a stored revocation of a desk whose key is newer than the backup.

The control leaves out `recover --no-network`.
"""

import os
import time

from harness import log, require, run_test


def test(network, is_control):
    network.create(5)
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    backup_serial = desk.get_serial()
    desk.join(network.run_operator("rotate", desk.name).stdout.strip())
    require(lambda: desk.get_serial() > backup_serial, 60, "the new key is in force")
    for rate in (400, 450):
        network.run_operator("set", f"max_broadcast_rate={rate}")
        network.wait_until_settled()

    for member in network.desks:
        member.stop()
    network.restore_backup(backup_directory)
    network.start_service()
    if not is_control:
        network.run_operator("recover", "--no-network")
    log(network.run_operator("revoke", desk.name, check=False).stderr.strip())
    time.sleep(2)
    for member in network.desks:
        member.start()
    require(lambda: network.get_health().get("ready"), 90, "the directory node is ready")
    log(network.run_operator("recover").stdout)
    network.wait_until_settled(relays)
    status = desk.send_tip("after the revocation", 60)[0]
    return status != 403, f"the revoked desk's state is {network.list_desks()[desk.name]['state']}, and its tip got {status}"


run_test(test)
