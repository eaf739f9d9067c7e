#!/usr/bin/env python3
"""A key that does not apply to a fault's kind is silently ignored in an inline table.

The control writes the same fault as a [[fault]] table.
"""

import harness

SCENARIO = """
peers = 20
phase = [{duration_s = 10, rate = 3, payload_size = 64}]
"""
FAULT_KEYS = ['kind = "pause"', "share = 0.1", "at_s = 3", "duration_s = 2", 'disk = "empty"']


def test(workspace, is_control):
    fault = "[[fault]]\n" + "\n".join(FAULT_KEYS) if is_control else "fault = [{" + ", ".join(FAULT_KEYS) + "}]"
    result = workspace.run_lab("sim", workspace.write_file("scenario.toml", SCENARIO + fault + "\n"))
    if result.returncode == 2 and "does not apply" not in result.stderr:
        raise harness.SetupError(result.stderr)
    return result.returncode != 2, f"sim exited with {result.returncode}; not_applied is {(result.report or {}).get('not_applied')}"


harness.run_test(test)
