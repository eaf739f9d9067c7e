#!/usr/bin/env python3
"""O11, O14: while a stolen signing key keeps publishing, members refuse every roster of the recovery.

A copy of the state replaces the directory node's key, and publishes one roster during each of the operator's
attempts. The two services take turns, because they use the same ports. In the control the copy publishes no further roster.
With --members, each of its rosters adds a member.
"""

import os
import shutil
import sys
import time

from harness import log, require, run_test, wait_until

ATTEMPT_COUNT = 3
SERIALS_PER_SIGNING_KEY = 1_000_000


def test(network, is_control):
    network.create(4)
    stolen_directory, restored_directory = network.state_directory, os.path.join(network.root, "restored")
    network.run_operator("backup", restored_directory)
    desks = list(network.desks)
    intruder = network.admit_desk("intruder", "no")
    network.wait_until_settled()
    network.run_operator("rotate", "directory")
    time.sleep(6)
    network.wait_until_settled()

    for attempt in range(ATTEMPT_COUNT):
        roster_directory = os.path.join(network.root, f"rosters{attempt}")
        shutil.copytree(os.path.join(desks[0].directory, "data", "rosters"), roster_directory)
        if "--members" in sys.argv:
            network.admit_desk(f"intruder{attempt}", "no")
            network.wait_until_settled()
        elif not is_control:
            network.run_operator("set", f"max_broadcast_rate={400 + attempt}")
            network.wait_until_settled()
        network.stop_service()

        network.state_directory = restored_directory
        previous_serial = max(network.read_roster()["serial"], SERIALS_PER_SIGNING_KEY)
        if attempt == 0:
            network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
        log(network.run_operator("recover", "--undo", "--roster", roster_directory).stdout.splitlines()[0])
        network.start_service()
        require(lambda: network.read_roster()["serial"] > previous_serial, 60, "the recovery's roster is published")
        serial = network.read_roster()["serial"]
        roster_file = os.path.join(desks[0].directory, "roster.bin")
        shutil.copy(os.path.join(restored_directory, "roster.bin"), roster_file + ".new")
        os.rename(roster_file + ".new", roster_file)
        if wait_until(lambda: all(desk.get_serial() >= serial for desk in desks), 20):
            return False, f"attempt {attempt + 1} retired the stolen key at all desks"
        log(f"the desks have the serials {[desk.get_serial() for desk in desks]}; expected {serial}")
        network.stop_service()
        network.state_directory = stolen_directory
        network.start_service()
        network.wait_until_settled()

    require(lambda: desks[0].send_tip("after the recovery")[0] == 201, 60, "a tip is accepted")
    has_read_tip = bool(wait_until(lambda: "after the recovery" in intruder.list_payloads(), 30))
    return True, f"the stolen key is valid after {ATTEMPT_COUNT} recoveries; the desk that it admitted read a tip: {has_read_tip}"


run_test(test)
