#!/usr/bin/env python3
"""`operator init` silently replaces the operator key of an existing network.

The key has been moved to a directory without a registry, which is then passed to `init`.
With --control, `init` gets an empty directory.
"""
import os
import shutil

from harness import log, run_test


def test(network, is_control):
    network.initialize()
    key_directory = os.path.join(network.root, "replacement_host")
    os.mkdir(key_directory, 0o700)
    key_file = shutil.move(network.operator_key_file, key_directory)
    init_directory = os.path.join(network.root, "empty") if is_control else key_directory
    for arguments in (["rotate-signing-key", "--operator-key", key_file], ["init", "--address", "127.0.0.1"]):
        result = network.run_command("operator", "--state-dir", init_directory, *arguments, check=False)
        log(f"{arguments[0]} exited with {result.returncode}: {result.stderr.strip()}")
    rotation = network.run_operator("rotate-signing-key", "--operator-key", key_file, check=False)
    return rotation.returncode != 0, f"rotate-signing-key of the first network exited with {rotation.returncode}: {rotation.stderr.strip()}"


run_test(test)
