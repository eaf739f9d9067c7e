#!/usr/bin/env python3
"""The network promises a fault_bound of 0.45, at which tips are rarely accepted.

The programs in PREVIOUS_BINARY_DIRECTORY store the value, and the present ones are asked for it again. The control sets 0.4.
"""

import os

from harness import run_test


def test(network, is_control):
    assignment = "fault_bound=0.4" if is_control else "fault_bound=0.45"
    binary, network.binary = network.binary, os.path.join(os.environ["PREVIOUS_BINARY_DIRECTORY"], "treecast")
    network.create()
    network.run_operator("set", assignment)
    network.wait_until_settled()
    network.upgrade_all(binary)
    network.wait_until_settled()
    bound, exit_code = network.get_health()["fault_bound"], network.run_operator("set", assignment, check=False).returncode
    return bound > 0.4 or (exit_code == 0) != is_control, f"the roster in force has the bound {bound}; set exited with {exit_code}"


run_test(test)
