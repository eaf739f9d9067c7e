#!/usr/bin/env python3
"""O2: revoked relays that start while a restored service is reachable confirm its backup, and shut the members out.

In the control, they start before the restoration.
"""

import os
import time

from harness import log, require, run_test


def test(network, is_control):
    network.create(3)
    revoked_desks, backup_directory = list(network.desks), os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    for desk in revoked_desks:
        desk.stop()
    require(lambda: not network.get_health()["ready"], 60, "the directory node has lost its majority")
    network.run_operator("recover", "--no-network")
    members = [network.admit_desk(f"replacement{index}") for index in range(3)]
    require(lambda: network.get_health()["relay_count"] == 7, 60, "a roster lists the replacements")
    network.run_operator("revoke", *(desk.name for desk in revoked_desks))
    network.wait_until_settled(members)
    if is_control:
        for desk in revoked_desks:
            desk.start()
        require(lambda: all("revoked" in desk.list_warnings() for desk in revoked_desks), 45, "the service refuses the revoked desks")

    network.restore_backup(backup_directory)
    network.start_service()
    if not is_control:
        for desk in revoked_desks:
            desk.start()
    time.sleep(15)
    log(f"before recover, the revoked desks warn {[desk.list_warnings() for desk in revoked_desks]}")
    result = network.run_operator("recover", "--roster", os.path.join(members[0].directory, "data", "rosters"), check=False)
    log(f"recover exited with {result.returncode}: {result.stdout}{result.stderr}")
    members[0].stop()
    members[0].start()
    time.sleep(20)
    log(f"a restarted member warns {members[0].list_warnings()}, and its tip got {members[0].send_tip('from a member')[0]}")
    log(network.run_operator("status", check=False).stdout)
    log(network.run_operator("list").stdout)
    desk = revoked_desks[0]
    status = desk.send_tip("after the recovery", 60)[0]
    time.sleep(30 if status == 201 else 0)
    holder_count = sum("after the recovery" in member.list_payloads() for member in members)
    return status != 403, f"the revoked desk's tip got {status}, and {holder_count} of 3 members have it; its warnings are {desk.list_warnings()}"


run_test(test)
