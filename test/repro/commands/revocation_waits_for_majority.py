#!/usr/bin/env python3
"""O2: with 3 of 7 relays down and a restarted service, `revoke` either takes effect or exits with 1.

In the latter case, `recover --no-network` must complete it. In the control, 2 of 7 are down, and `revoke` must succeed.
"""

from harness import run_test, wait_until


def test(network, is_control):
    network.create(6)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    for relay in network.desks[:2 if is_control else 3]:
        relay.stop()
    network.stop_service()
    network.start_service()
    exit_code = network.run_operator("revoke", desk.name, check=False).returncode
    if exit_code != 0 and not is_control:
        network.run_operator("recover", "--no-network", check=False)  # It may have proven a majority meanwhile.
    wait_until(lambda: "revoked" in desk.list_warnings(), 15)
    status = desk.send_tip("after the revocation")[0]
    return status != 403 or is_control and exit_code != 0, f"revoke exited with {exit_code}; the desk's tip got {status}"


run_test(test)
