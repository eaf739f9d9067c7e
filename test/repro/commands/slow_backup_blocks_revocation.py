#!/usr/bin/env python3
"""O2, O4: a backup whose destination hangs blocks `revoke`. strace delays each of its syncs, except in the control."""

import os
import subprocess
import time

from harness import run_test


def test(network, is_control):
    network.create()
    network.processes.append(subprocess.Popen([
        "strace", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", f"inject=fsync,fdatasync:delay_enter={1 if is_control else 30_000_000}",
        network.binary, "operator", "--state-dir", network.state_directory, "backup", os.path.join(network.root, "backup")]))
    time.sleep(3)
    result = network.run_operator("revoke", "relay0", check=False)
    return result.returncode != 0, f"revoke exited with {result.returncode}: {result.stderr.strip()}"


run_test(test)
