#!/usr/bin/env python3
"""O2: a revoked desk with a cancelled pending key stops warning `revoked`, and answers 429, while the service is down.

The control has no pending key. With --restart, the desk restarts during the outage.
"""

import sys
import time

from harness import require, run_test


def test(network, is_control):
    network.create(4)
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    if not is_control:
        desk.stop()
        desk.join(network.run_operator("rotate", desk.name).stdout.strip())
        network.run_operator("rotate", desk.name)  # This cancels the join.
        desk.start()
        network.wait_until_settled()
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    require(lambda: desk.send_tip("while the service runs")[0] == 403, 15, "the desk is revoked")
    network.stop_service()
    if "--restart" in sys.argv:
        desk.stop()
        desk.start()
    time.sleep(15)
    status = desk.send_tip("while the service is down")[0]
    return status != 403, f"the tip got {status}; the warnings are {desk.list_warnings()}"


run_test(test)
