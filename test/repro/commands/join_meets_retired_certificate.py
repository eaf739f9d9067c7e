#!/usr/bin/env python3
"""A join just after rotate-signing-key fails, because the service still presents the retired key.

The control waits for a second.
"""

import time

from harness import run_test


def test(network, is_control):
    network.initialize()
    network.start_service()
    errors = []
    for index in range(10):
        network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
        time.sleep(is_control)
        result = network.create_desk("desk").join(network.invite(f"desk{index}"), "--relay", "no", check=False)
        errors += [result.stderr.strip()] * result.returncode
    return bool(errors), f"{len(errors)} of 10 joins failed: {errors[:1]}"


run_test(test)
