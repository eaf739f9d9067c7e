#!/usr/bin/env python3
"""`backup` exits with 0 without the directory node's key if `key_file` is not the default.

The control keeps the default.
"""

import os

from harness import log, run_test


def test(network, is_control):
    network.create()
    if not is_control:
        network.stop_service()
        directory = os.path.join(network.state_directory, "directory")
        os.mkdir(os.path.join(directory, "keys"), 0o700)
        os.rename(os.path.join(directory, "node.key"), os.path.join(directory, "keys", "node.key"))
        with open(os.path.join(directory, "node.toml"), "r+") as file:
            text = file.read().replace("node.key", "keys/node.key")
            file.seek(0)
            file.write(text)
        network.start_service()
        network.wait_until_settled()
    backup_directory = os.path.join(network.root, "backup")
    result = network.run_operator("backup", backup_directory, check=False)
    if result.returncode != 0:
        return is_control, f"backup exited with {result.returncode}: {result.stderr.strip()!r}"
    log(f"the backup has {[name for _, _, names in os.walk(backup_directory) for name in names]}")
    network.restore_backup(backup_directory)
    service = network.start_process(network.service_log_file, "operator", "--state-dir", network.state_directory, "serve")
    result = network.run_operator("recover", check=False)
    return result.returncode != 0, f"serve has the exit code {service.poll()}, and recover exited with {result.returncode}"


run_test(test)
