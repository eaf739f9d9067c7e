#!/usr/bin/env python3
"""O2: `revoke` exits with 0 in a state directory that no service uses, and the desk stays a member.

The state was copied to another directory, from which the service now runs. The command still names the former
one, as it does by default without --state-dir or sudo. The control names the new one.
"""

import os
import shutil
import time

from harness import log, run_test


def test(network, is_control):
    network.create()
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    network.stop_service()
    former_directory, network.state_directory = network.state_directory, os.path.join(network.root, "moved")
    shutil.copytree(former_directory, network.state_directory)
    network.start_service()
    network.wait_until_settled()

    prefix = ("operator", "--state-dir", network.state_directory if is_control else former_directory)
    result = network.run_command(*prefix, "revoke", desk.name, check=False)
    log(result.stdout + result.stderr)
    time.sleep(15)  # five activation delays
    log(network.run_command(*prefix, "status", check=False).stdout + network.run_command(*prefix, "list").stdout)
    status = desk.send_tip("after the revocation", 60)[0]
    return result.returncode == 0 and status == 201, f"revoke exited with {result.returncode}; the desk's tip got {status}"


run_test(test)
