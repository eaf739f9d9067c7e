#!/usr/bin/env python3
"""After `revoke`, `rotate` and `join`, a copy of the desk's directory from before the revocation has the new key.

A refused `join` has left node.key.draft behind. The control omits that `join`.
"""

import os
import shutil

from harness import SetupError, log, require, run_test, wait_until


def test(network, is_control):
    network.create()
    invitation = network.invite("desk")
    desk = network.admit_desk("desk", "no", invitation)
    network.wait_until_settled()
    if not is_control:
        result = desk.join(invitation, check=False)
        if result.returncode != 1:
            raise SetupError(f"the repeated join exited with {result.returncode}; expected 1")
        log(result.stderr.strip().splitlines()[-1])
    copy_directory = os.path.join(network.root, "copy")
    shutil.copytree(desk.directory, copy_directory, ignore=shutil.ignore_patterns("data", "*.tmp"))

    network.run_operator("revoke", desk.name)
    require(lambda: "revoked" in desk.list_warnings(), 40, "the desk is revoked")
    desk.join(network.run_operator("rotate", desk.name).stdout.strip())
    require(lambda: not os.path.exists(os.path.join(desk.directory, "node.key.pending")), 60, "the new key is in force")
    network.wait_until_settled()
    if (status := network.desks[0].send_tip("after the replacement")[0]) != 201:
        raise SetupError(f"the tip got {status}; expected 201")
    desk.stop()

    # The copy runs on the stopped desk's ports, with the newest key that it holds.
    desk.config_file = os.path.join(copy_directory, "node.toml")
    draft_file = os.path.join(copy_directory, "node.key.draft")
    if os.path.exists(draft_file):
        os.rename(draft_file, os.path.join(copy_directory, "node.key.pending"))
    desk.start()
    has_read = bool(wait_until(lambda: "after the replacement" in desk.list_payloads(), 30))
    wait_until(desk.is_ready, 10)
    status = desk.send_tip("from the copy")[0]
    return has_read or status == 201, f"the copy read a later tip: {has_read}; its own tip got {status}"


run_test(test)
