#!/usr/bin/env python3
"""While tokens are required, a directory outage of a minute cuts off the desks that still run 5e65a64.

In the control the directory is down as long, but tokens are not required.
TREECAST_SOURCE names a clone, from which the script builds 5e65a64.
"""

import os
import subprocess
import time

from harness import SetupError, log, require, run_test

EARLIER_COMMIT = "5e65a64"
OUTAGE_S = 100


def build_earlier_program(directory):
    if "TREECAST_SOURCE" not in os.environ:
        raise SetupError("TREECAST_SOURCE is not set")
    os.mkdir(directory)
    archive = subprocess.check_output(["git", "-C", os.environ["TREECAST_SOURCE"], "archive", EARLIER_COMMIT])
    subprocess.run(["tar", "-x", "-C", directory], input=archive, check=True)
    subprocess.run(["go", "build", "-trimpath", "-o", "treecast", "./cmd/treecast"], cwd=directory, check=True)
    return os.path.join(directory, "treecast")


def test(network, is_control):
    current_program, earlier_program = network.binary, build_earlier_program(os.path.join(network.root, "earlier"))
    network.binary = earlier_program
    network.create(6)
    desk = network.admit_desk("desk", relay="no")
    if not is_control:
        network.run_operator("set", "token_threshold_percent=0")
    network.wait_until_settled()
    network.binary = current_program
    network.stop_service()
    network.start_service()
    for relay in network.desks[:-1]:
        relay.stop()
        relay.start()
        require(relay.is_ready, 40, f"the upgraded {relay.name} is ready")
    require(lambda: desk.send_tip("before the outage")[0] == 201, 60, "the earlier desk sends among upgraded relays")

    network.stop_service()
    time.sleep(OUTAGE_S)
    upgraded_status = network.desks[0].send_tip("from an upgraded desk")[0]
    if upgraded_status != 201:
        raise SetupError(f"the upgraded desk's tip got {upgraded_status}; expected 201")
    status, body = desk.send_tip("from the earlier desk")
    log(f"the earlier desk has {desk.list_payloads()}")
    return status != 201, (f"after {OUTAGE_S} s without the directory, the earlier desk's tip got {status} {body.get('message', '')!r}; "
                           f"reachable_share is {desk.get_status()['reachable_share']:.2f}, and the warnings are {desk.list_warnings()}")


run_test(test)
