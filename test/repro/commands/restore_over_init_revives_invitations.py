#!/usr/bin/env python3
"""A backup that is copied into a newly initialized state directory is not recognized as restored.

The control copies it into an empty directory.
"""

import os
import shutil

from harness import list_warning_codes, require, run_test


def test(network, is_control):
    network.create()
    invitation = network.invite("cancelled")
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    network.run_operator("revoke", "cancelled")
    network.stop_service()
    shutil.rmtree(network.state_directory)
    if not is_control:
        network.run_operator("init", "--address", "127.0.0.1")
    shutil.copytree(backup_directory, network.state_directory, dirs_exist_ok=True)
    network.start_service()
    require(lambda: network.get_health().get("ready"), 60, "the directory node is ready")
    warnings = list_warning_codes(network.get_health())
    result = network.create_desk("cancelled").join(invitation, "--relay", "no", check=False)
    return result.returncode == 0, f"join with the revoked invitation exited with {result.returncode}; the service warns {warnings}"


run_test(test)
