#!/usr/bin/env python3
"""A snapshot from before the first roster redeems a used invitation again, and tells a member that it is revoked.

The control restarts the service instead.
"""

import os
import shutil

from harness import log, run_test, wait_until


def test(network, is_control):
    copy_directory = os.path.join(network.root, "copy")
    network.initialize()
    invitation = network.invite("relay0")
    shutil.copytree(network.state_directory, copy_directory)
    network.start_service()
    for index in range(4):
        network.admit_desk(f"relay{index}", invitation=None if index else invitation)
    network.wait_until_settled()
    late = network.create_desk("late")
    late.join(network.invite("late"), "--relay", "no")
    network.stop_service()
    if not is_control:
        network.restore_backup(copy_directory)
    network.start_service()
    late.start()
    result = network.create_desk("stranger").join(invitation, "--relay", "no", check=False)
    log(result.stdout + result.stderr)
    is_refused = bool(wait_until(lambda: "revoked" in late.list_warnings(), 10))
    if not is_control:
        log(network.run_operator("recover", "--roster", os.path.join(network.desks[0].directory, "data", "rosters")).stdout)
        network.wait_until_settled(network.desks[:4])
    return result.returncode == 0 or is_refused, f"the second use of an invitation exited with {result.returncode}; a joined desk warned revoked: {is_refused}"


run_test(test)
