#!/usr/bin/env python3
"""`matrix` prints an ordinary row and exits with 0 for a run in which `sim` reports a broken promise.

A drain limit of 1 s leaves broadcasts pending, which breaks P5. The control has 120 s.
"""

import subprocess

import harness

SCENARIO = """
peers = 20
drain_limit_s = %d
adversary = {share = 0.2}
phase = [{duration_s = 10, rate = 3, payload_size = 64}]
"""


def test(workspace, is_control):
    scenario_file = workspace.write_file("scenario.toml", SCENARIO % (120 if is_control else 1))
    simulation = workspace.run_lab("sim", scenario_file, "--behavior", "relay")
    if simulation.returncode != (0 if is_control else 1):
        raise harness.SetupError(simulation.stdout + simulation.stderr)
    promises = [violation["promise"] for violation in simulation.report["violations"] or []]
    matrix = subprocess.run([workspace.lab_binary, "matrix", scenario_file, "--behaviors", "relay"],
                            capture_output=True, text=True, timeout=200, env=workspace.environment)
    hidden = [promise for promise in promises if promise not in matrix.stdout + matrix.stderr]
    return bool(hidden) and matrix.returncode == 0, (
        f"sim reports {promises} as broken; matrix exits with {matrix.returncode} and does not mention {hidden}")


harness.run_test(test)
