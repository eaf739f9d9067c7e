#!/usr/bin/env python3
"""A snapshot of the earlier release has no registry.stamp, so its restoration revives a cancelled invitation.

The control upgrades the original state directory, whose other invitation must stay valid.
"""

import os
import subprocess

from harness import run_test


def test(network, is_control):
    current_binary, network.binary = network.binary, os.path.join(os.environ["PREVIOUS_BINARY_DIRECTORY"], "treecast")
    network.initialize()
    leaked, valid = network.invite("leaked"), network.invite("valid")
    snapshot_directory = os.path.join(network.root, "snapshot")
    subprocess.run(["sh", "-c", 'sleep 1; cp -a "$0" "$1"', network.state_directory, snapshot_directory], check=True)
    network.run_operator("revoke", "leaked", check=False)
    network.binary = current_binary
    if not is_control:
        network.state_directory = snapshot_directory
    network.start_service()
    if is_control:
        network.create_desk("valid").join(valid, "--relay", "no")
    result = network.create_desk("leaked").join(leaked, "--relay", "no", check=False)
    return result.returncode == 0, f"the join with the cancelled invitation exited with {result.returncode}: {result.stderr[-120:]!r}"


run_test(test)
