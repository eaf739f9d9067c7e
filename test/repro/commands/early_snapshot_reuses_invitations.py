#!/usr/bin/env python3
"""O1: after a snapshot from before the first roster, used invitations admit again.

The operator runs `readmit --invitations` and then `recover --roster`, in the order of docs/operator.md,
"Snapshots". The control runs them in the other order.
"""

import os
import shutil

from harness import log, require, run_test, wait_until


def test(network, is_control):
    network.initialize()
    invitations = {f"relay{index}": network.invite(f"relay{index}") for index in range(4)}
    snapshot_directory = os.path.join(network.root, "snapshot")
    shutil.copytree(network.state_directory, snapshot_directory)
    network.start_service()
    relays = [network.admit_desk(name, "yes", invitation) for name, invitation in invitations.items()]
    network.wait_until_settled()
    second_user = network.create_desk("second user")
    if second_user.join(invitations["relay0"], "--relay", "no", check=False).returncode == 0:
        return True, "the invitation admitted twice before the restoration"

    network.restore_backup(snapshot_directory)
    network.start_service()
    commands = [("readmit", "--invitations"), ("recover", "--roster", os.path.join(relays[1].directory, "data", "rosters"))]
    for command in reversed(commands) if is_control else commands:
        log(network.run_operator(*command).stdout)
    network.wait_until_settled(relays)
    log(network.run_operator("list").stdout)

    result = second_user.join(invitations["relay0"], "--relay", "no", check=False)
    log(result.stdout + result.stderr)
    status = None
    if result.returncode == 0:
        second_user.start()
        wait_until(second_user.is_ready, 60)
        status = second_user.send_tip("from the second user of one invitation", 60)[0]
        require(relays[0].is_ready, 30, "the first user is still a member")
    return status == 201, f"the second join with a used invitation exited with {result.returncode}; its tip got {status}"


run_test(test)
