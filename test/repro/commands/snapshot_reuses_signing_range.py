#!/usr/bin/env python3
"""O11: rotate-signing-key on a restored snapshot leaves the network's signing key valid.

The control restores a backup of the same moment in place of the snapshot.
"""

import os
import shutil

from harness import log, run_test, wait_until


def test(network, is_control):
    early_copy, later_backup = (os.path.join(network.root, name) for name in ("early_copy", "later_backup"))

    def rotate_signing_key():
        network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)

    network.create()
    relay = network.desks[0]
    network.stop_service()
    if is_control:
        network.run_operator("backup", early_copy)
    else:
        shutil.copytree(network.state_directory, early_copy)
    network.start_service()
    rotate_signing_key()
    network.wait_until_settled()
    network.run_operator("backup", later_backup)

    network.restore_backup(early_copy)
    network.start_service()
    rotate_signing_key()
    log(output := network.run_operator("recover").stdout)
    if "rotate-signing-key" in output:
        rotate_signing_key()
    network.wait_until_settled()
    rotation_serial = relay.get_serial()

    # later_backup has the key that the last rotation has replaced.
    network.restore_backup(later_backup)
    network.start_service()
    network.run_operator("recover")
    is_accepted = bool(wait_until(lambda: relay.get_serial() > rotation_serial, 30))
    return is_accepted, f"the third key signed roster {rotation_serial}; with the second key's service, a relay has roster {relay.get_serial()}"


run_test(test)
