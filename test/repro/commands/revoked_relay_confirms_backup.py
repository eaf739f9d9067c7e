#!/usr/bin/env python3
"""O2, O12: one link to a revoked relay counts as contact with the network, and its revocation is undone.

After a backup, a relay that is off is revoked, and the directory node's key is replaced. The operator
restores the backup and runs rotate-signing-key, as after a break-in. One member restarts before
the operator runs recover --roster. In the control, the revoked relay stays off until after that restart.
"""

import os
import time

from harness import SetupError, log, require, run_test, wait_until

CONTACT_TIMEOUT_S = 60
SPREAD_TIMEOUT_S = 45


def test(network, is_control):
    network.create(relay_count=5)
    revoked, *members = network.desks
    network.appoint_directories(members)
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    revoked.stop()
    network.run_operator("revoke", revoked.name)
    network.wait_until_settled(members)
    network.run_operator("rotate", "directory")
    network.wait_until_settled(members)
    network_serial = members[0].get_serial()

    network.restore_backup(backup_directory)
    network.start_service()
    network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    if not is_control:
        revoked.start()
    wait_until(lambda: network.read_roster()["serial"] > network_serial, CONTACT_TIMEOUT_S)
    published_serial = network.read_roster()["serial"]
    log(f"the members have roster {network_serial}; the restored service has {published_serial}, "
        f"and its ready flag is {network.get_health().get('ready')}")

    members[0].stop()
    members[0].start()
    wait_until(lambda: all(desk.get_serial() > network_serial for desk in members), SPREAD_TIMEOUT_S)
    if is_control:
        revoked.start()
    require(members[1].is_ready, 60, "a member is ready")
    status = members[1].send_tip("after the revocation", 60)[0]
    if status != 201:
        raise SetupError(f"a member's tip got {status}; expected 201")
    has_read = bool(wait_until(lambda: "after the revocation" in revoked.list_payloads(), 20))
    revoked_status = revoked.send_tip("from the revoked desk", 20)[0]
    return has_read or revoked_status == 201 or published_serial > network_serial, (
        f"before recover, the service has roster {published_serial} and the members have {[desk.get_serial() for desk in members]}; "
        f"the revoked desk read a new tip: {has_read}; its own tip got {revoked_status}")


run_test(test)
