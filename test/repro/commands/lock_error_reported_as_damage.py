#!/usr/bin/env python3
"""A failed `flock` makes a command report an intact registry as damaged, and ask for a restore.

strace injects ENOLCK. The control injects nothing.
"""

import os
import subprocess

from harness import run_test


def test(network, is_control):
    network.initialize()
    injection = [] if is_control else ["-e", "inject=flock:error=ENOLCK"]
    result = subprocess.run(
        ["strace", "-f", "-o", os.devnull, "-e", "trace=flock", *injection,
         network.binary, "operator", "--state-dir", network.state_directory, "list"],
        capture_output=True, text=True, timeout=60)
    network.list_desks()  # It raises SetupError unless the registry is intact.
    return "damaged" in result.stderr, f"list exited with {result.returncode}: {result.stderr.strip()!r}"


run_test(test)
