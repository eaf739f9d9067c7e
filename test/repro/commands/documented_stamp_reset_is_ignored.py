#!/usr/bin/env python3
"""O2: `echo 1 > registry.stamp`, the documented step after a rollback, has no effect, so a revoked desk joins.

A rename stands for the rollback of a file system, because both keep birth times.
The control writes the same value without a newline.
"""

import os
import shutil
import signal
import subprocess

from harness import list_warning_codes, log, require, run_test, wait_until


def test(network, is_control):
    network.create(3)
    invitation = network.invite("revoked")
    network.stop_service()
    network.activation_delay = "40s"
    network.start_service()
    network.wait_until_settled()
    serial = network.get_health()["published_serial"]
    network.run_operator("set", "max_broadcast_rate=400")
    require(lambda: network.get_health().get("published_serial", 0) > serial, 20, "a roster is pending")
    network.stop_service()

    image_directory = os.path.join(network.root, "image")
    os.rename(network.state_directory, image_directory)
    shutil.copytree(image_directory, network.state_directory, ignore=shutil.ignore_patterns("registry.stamp"))
    network.start_service()
    network.run_operator("revoke", "revoked")
    network.stop_service(signal.SIGKILL)
    shutil.rmtree(network.state_directory)
    os.rename(image_directory, network.state_directory)

    command = "printf 1 > registry.stamp" if is_control else "echo 1 > registry.stamp"
    subprocess.run(command, shell=True, cwd=network.state_directory, check=True)
    network.start_service()
    network.wait_until_settled()
    warning_codes = list_warning_codes(network.get_health())
    sender, desk = network.desks[0], network.create_desk("revoked")
    result = desk.join(invitation, "--relay", "no", check=False)
    log(f"join exited with {result.returncode}: {result.stderr.strip()}")
    if result.returncode != 0:
        return "invitations_unconfirmed" not in warning_codes, f"the join was refused; the warnings are {warning_codes}"
    desk.start()
    require(lambda: sender.send_tip("after the revocation")[0] == 201, 60, "a tip is accepted")
    has_read_tip = bool(wait_until(lambda: "after the revocation" in desk.list_payloads(), 100))
    return True, f"after `{command}`, the revoked desk joined; it read a tip: {has_read_tip}; the warnings are {warning_codes}"


run_test(test)
