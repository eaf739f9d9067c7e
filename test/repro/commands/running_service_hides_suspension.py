#!/usr/bin/env python3
"""A running service suspends all invitations after `echo 1 > registry.stamp`, but does not warn.

docs/operator.md prescribes that command after restoring an image of the host's memory. The control restarts the service after it.
"""

import subprocess

from harness import SetupError, list_warning_codes, run_test, wait_until


def test(network, is_control):
    network.create(3)
    invitation = network.invite("invited")
    subprocess.run("echo 1 > registry.stamp", shell=True, cwd=network.state_directory, check=True)
    if is_control:
        network.stop_service()
        network.start_service()
    network.wait_until_settled()
    result = network.create_desk("invited").join(invitation, "--relay", "no", check=False)
    if "yet to confirm" not in result.stderr:
        raise SetupError(f"join exited with {result.returncode}; expected a suspended invitation")
    has_warning = wait_until(lambda: "invitations_unconfirmed" in list_warning_codes(network.get_health()), 70)
    return not has_warning, f"the join was refused; the warnings are {list_warning_codes(network.get_health())}"


run_test(test)
