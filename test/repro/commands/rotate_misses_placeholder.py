#!/usr/bin/env python3
"""After a restoration, rotate NAME leaves the old key valid if that desk is still a placeholder.

In the control, identify precedes it.
"""

import os

from harness import require, run_test, wait_until


def test(network, is_control):
    network.create(4)
    network.appoint_directories(network.desks)
    relays, backup_directory = list(network.desks), os.path.join(network.root, "backup")
    invitation = network.invite("North")
    network.run_operator("backup", backup_directory)
    old_desk = network.create_desk("North")
    old_desk.join(invitation, "--relay", "no")
    old_desk.start()
    require(old_desk.is_ready, 60, "the desk is a member")
    network.wait_until_settled()
    network.stop_service()
    network.state_directory = backup_directory
    network.start_service()
    network.run_operator("recover")
    result = None if is_control else network.run_operator("rotate", "North", check=False)
    if is_control or "identify" in result.stderr:
        network.run_operator("identify", "5", "North")
        result = network.run_operator("rotate", "North")
    new_desk = network.create_desk("Replacement")
    new_desk.join(result.stdout.strip(), "--relay", "no")
    new_desk.start()
    require(new_desk.is_ready, 60, "the new key is in force")
    network.wait_until_settled(relays)
    require(lambda: relays[0].send_tip("for members only")[0] == 201, 40, "a member sends")
    has_read = bool(wait_until(lambda: "for members only" in old_desk.list_payloads(), 10))
    return has_read, f"the old key read a new tip: {has_read}"


run_test(test)
