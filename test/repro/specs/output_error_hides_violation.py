#!/usr/bin/env python3
"""`sim` discards a finished run, and its violation, if --heap-profile cannot be written.

The control's path is writable.
"""

import harness

SCENARIO = """
peers = 20
phase = [{duration_s = 10, rate = 3, payload_size = 64}]
"""


def test(workspace, is_control):
    scenario_file = workspace.write_file("scenario.toml", SCENARIO)
    result = workspace.run_lab("sim", scenario_file, "--defect", "duplicate", "--heap-profile", "heap.pprof" if is_control else "/dev/full")
    return "BROKEN P2" not in result.stdout or result.returncode != 1, (
        f"sim exited with {result.returncode}; a report was written: {result.report is not None}; {result.stderr[-120:]!r}")


harness.run_test(test)
