#!/usr/bin/env python3
"""O2: relays that were revoked while down start while the service is down, and answer 201 for a tip that reaches no member.

In the control, the service runs.
"""

from harness import require, run_test, wait_until


def test(network, is_control):
    network.create(3)
    revoked_desks = list(network.desks)
    for desk in revoked_desks:
        desk.stop()
    require(lambda: not network.get_health()["ready"], 60, "the directory node has lost its majority")
    network.run_operator("recover", "--no-network")
    members = [network.admit_desk(f"replacement{index}") for index in range(3)]
    require(lambda: network.get_health()["relay_count"] == 7, 60, "a roster lists the replacements")
    network.run_operator("revoke", *(desk.name for desk in revoked_desks))
    network.wait_until_settled(members)

    if not is_control:
        network.stop_service()
    for desk in revoked_desks:
        desk.start()
    desk = revoked_desks[0]
    wait_until(lambda: desk.is_ready() or "revoked" in desk.list_warnings(), 45)
    status = desk.send_tip("after the revocation", 90)[0]
    is_delivered = wait_until(lambda: any("after the revocation" in member.list_payloads() for member in members), 30)
    return status != 403, f"the revoked desk's tip got {status}; a member has it: {bool(is_delivered)}"


run_test(test)
