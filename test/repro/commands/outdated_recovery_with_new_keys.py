#!/usr/bin/env python3
"""After `recover --roster` with outdated rosters and a new signing key, the copied roster undoes a revocation.

The rosters come from a desk that was switched off before the revocation. In the control it is still running.
With --undo, the signing key is replaced before `recover`.
"""

import os
import shutil
import sys

from harness import log, require, run_test, wait_until


def recover_from(network, desk):
    log(network.run_operator("recover", "--roster", os.path.join(desk.directory, "data", "rosters")).stdout)


def copy_roster(network, desk, previous_serial):
    require(lambda: network.get_health()["published_serial"] > previous_serial, 60, "the next roster is published")
    shutil.copy(os.path.join(network.state_directory, "roster.bin"), desk.directory)
    return network.get_health()["published_serial"]


def test(network, is_control):
    backup_directory, is_undo = os.path.join(network.root, "backup"), "--undo" in sys.argv
    rotation = ("rotate-signing-key", "--operator-key", network.operator_key_file)
    network.create()
    relays = list(network.desks)
    network.appoint_directories(relays)
    laptop, spy = network.admit_desk("laptop", relay="no"), network.admit_desk("spy", relay="no")
    network.wait_until_settled()
    network.run_operator("backup", backup_directory)
    if not is_undo:
        network.run_operator(*rotation)
        network.wait_until_settled()
    network.run_operator("rotate", "directory")
    network.wait_until_settled()
    if not is_control:
        laptop.stop()
    network.run_operator("revoke", "spy")
    network.wait_until_settled(relays)
    require(lambda: spy.send_tip("refused", 0)[0] == 403, 60, "the revoked desk gets 403")

    network.restore_backup(backup_directory)
    network.start_service()
    if is_undo:
        network.run_operator(*rotation)
    recover_from(network, laptop)
    if not is_undo:
        network.run_operator(*rotation)
    serial = copy_roster(network, relays[0], relays[0].get_serial())
    if not wait_until(lambda: relays[0].get_serial() >= serial, 15):
        relays[0].stop()
        relays[0].start()
        if not wait_until(lambda: relays[0].get_serial() >= serial, 15):
            log("the member refuses the roster, after a restart too")
            recover_from(network, relays[0])
            copy_roster(network, relays[0], serial)
    network.wait_until_settled(relays)
    require(lambda: relays[0].send_tip("for members only")[0] == 201, 60, "a tip is accepted")
    has_read = bool(wait_until(lambda: "for members only" in spy.list_payloads(), 20))
    member_count = relays[0].get_status()["member_count"]
    return has_read or member_count != 6, f"the roster has {member_count} members, expected 6; the revoked desk read a new tip: {has_read}"


run_test(test)
