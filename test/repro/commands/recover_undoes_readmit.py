#!/usr/bin/env python3
"""O13: recover shuts out members that `readmit` has returned since the backup.

The backup follows an undo, as `rotate directory` advises, and precedes `readmit`. The control makes it after `readmit`.
"""

import os

from harness import log, require, run_test


def recover_backup(network, backup_directory, desk, is_undo):
    network.restore_backup(backup_directory)
    network.start_service()
    require(lambda: network.get_health().get("serial_in_force") == desk.get_serial(), 60, "the directory node has the roster")
    if is_undo:
        network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    output = network.run_operator("recover").stdout
    log(output)
    return output


def test(network, is_control):
    network.create()
    relays = list(network.desks)
    network.appoint_directories(relays)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    first_backup, second_backup = (os.path.join(network.root, name) for name in ("first_backup", "second_backup"))
    network.run_operator("backup", first_backup)
    network.run_operator("revoke", desk.name)  # This stands for the intruder's change.
    network.wait_until_settled(relays)

    recover_backup(network, first_backup, relays[0], is_undo=True)
    network.wait_until_settled(relays)
    log(network.run_operator("rotate", "directory").stdout)
    commands = [("backup", second_backup), ("readmit", "--all")]
    for command in reversed(commands) if is_control else commands:
        network.run_operator(*command)
    network.wait_until_settled()
    require(lambda: desk.send_tip("after readmit", 60)[0] == 201, 60, "the readmitted desk sends")

    output = recover_backup(network, second_backup, relays[0], is_undo=False)
    network.wait_until_settled(relays)
    status = desk.send_tip("after recover", 60)[0]
    state = network.list_desks()[desk.name]["state"]
    return state != "member", f"list shows {state}; the desk's tip got {status}; recover named it: {desk.name in output}"


run_test(test)
