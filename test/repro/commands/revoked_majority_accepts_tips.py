#!/usr/bin/env python3
"""O2: relays that were revoked while down form their own network, and answer 201 although the service refuses their keys.

The operator replaces three lost relays by docs/operator.md, with `recover --no-network`. All three then start
again. In the control, they run during their revocation.
"""

import time

from harness import log, require, run_test, wait_until


def test(network, is_control):
    network.create(3)
    revoked_desks = list(network.desks)
    if not is_control:
        for desk in revoked_desks:
            desk.stop()
        require(lambda: not network.get_health()["ready"], 60, "the directory node has lost its majority")
        network.run_operator("recover", "--no-network")
    members = [network.admit_desk(f"replacement{index}") for index in range(3)]
    require(lambda: network.get_health()["relay_count"] == 7, 60, "a roster lists the replacements")
    log(network.run_operator("revoke", *(desk.name for desk in revoked_desks)).stdout)
    network.wait_until_settled(members)

    for desk in revoked_desks:
        desk.stop()
        desk.start()
    desk = revoked_desks[0]
    wait_until(lambda: "revoked" in desk.list_warnings(), 45)
    status = desk.send_tip("after the revocation", 90)[0]
    time.sleep(30 if status == 201 else 0)
    holder_count = sum("after the revocation" in member.list_payloads() for member in members)
    return status != 403, f"the revoked desk's tip got {status}, and {holder_count} of 3 members have it; its warnings are {desk.list_warnings()}"


run_test(test)
