#!/usr/bin/env python3
"""O13: a second plain `recover` undoes the operator's own roster, and revokes the members that it added.

The signing key was replaced since the backup. The first `recover --roster` gets a copy that lacks the newest
roster, and asks for `rotate-signing-key`. The control's copy has the newest roster.
"""

import os
import shutil

from harness import list_warning_codes, log, require, run_test


def test(network, is_control):
    network.initialize()
    backup_directory, roster_directory = (os.path.join(network.root, name) for name in ("backup", "rosters"))
    network.run_operator("backup", backup_directory)
    network.start_service()
    relays = [network.admit_desk(f"relay{index}") for index in range(4)]
    network.wait_until_settled()
    network.appoint_directories(relays)
    network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    network.wait_until_settled()
    source_directory = os.path.join(relays[0].directory, "data", "rosters")
    shutil.copytree(source_directory, roster_directory)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()

    network.restore_backup(backup_directory)
    network.start_service()
    log(network.run_operator("recover", "--roster", source_directory if is_control else roster_directory).stdout)
    network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    require(lambda: network.get_health().get("connected"), 60, "the directory node has reached the network")
    log(list_warning_codes(network.get_health()))
    result = network.run_operator("recover", check=False)
    log(result.stdout + result.stderr)
    network.wait_until_settled(relays)
    status = desk.send_tip("after recover", 60)[0]
    return status != 201, f"the member's tip got {status}; its warnings are {desk.list_warnings()}"


run_test(test)
