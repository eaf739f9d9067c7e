#!/usr/bin/env python3
"""O14: with a backup from between rotate-signing-key and recover, a later recovery adopts the rosters that it must undo.

The control makes that backup after recover.
"""

import os

from harness import log, run_test


def test(network, is_control):
    first_backup, second_backup = (os.path.join(network.root, name) for name in ("first_backup", "second_backup"))

    def rotate_signing_key():
        log(network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file).stdout.strip())

    network.create()
    relays = list(network.desks)
    network.run_operator("backup", first_backup)
    rotate_signing_key()
    network.wait_until_settled()

    # The host is lost. The signing key was replaced since first_backup, so the operator replaces it again.
    network.restore_backup(first_backup)
    network.start_service()
    rotate_signing_key()
    if not is_control:
        network.run_operator("backup", second_backup)
    network.run_operator("recover")
    network.wait_until_settled()
    if is_control:
        network.run_operator("backup", second_backup)

    # The host is broken into, and its signing key, which second_backup has, admits a desk.
    intruder = network.admit_desk("intruder", "no")
    network.wait_until_settled()
    network.restore_backup(second_backup)
    network.start_service()
    rotate_signing_key()
    result_line = network.run_operator("recover").stdout.splitlines()[0]
    network.wait_until_settled(relays)
    status = intruder.send_tip("after the recovery", 60)[0]
    return status != 403, f"recover printed {result_line!r}; the tip of the desk that the stolen key admitted got {status}"


run_test(test)
