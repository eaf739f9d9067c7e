#!/usr/bin/env python3
"""O5: a join of the second release that failed after its request cannot be repeated after the upgrade.

The control repeats it before the upgrade.
"""

import os
import subprocess

from harness import log, require, run_test


def test(network, is_control):
    current_binary = network.binary
    network.binary = os.path.join(os.environ["PREVIOUS_BINARY_DIRECTORY"], "treecast")
    network.create(3)
    desk, invitation = network.create_desk("North"), network.invite("North")
    os.makedirs(desk.directory, 0o700)
    # One page holds the draft key, so the configuration cannot be written after the service's answer.
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=4k,mode=700", "tmpfs", desk.directory], check=True)
    try:
        log(desk.join(invitation, "--relay", "no", check=False).stderr)
        require(lambda: network.list_desks()[desk.name]["state"] == "joined", 0, "the service has recorded the join")
        subprocess.run(["mount", "-o", "remount,size=16m", desk.directory], check=True)
        if not is_control:
            network.upgrade_all(current_binary)
        result = desk.join(invitation, "--relay", "no", check=False)
    finally:
        subprocess.run(["umount", desk.directory], check=True)
    return result.returncode != 0, f"the repeated join exited with {result.returncode} {result.stderr.strip()}"


run_test(test)
