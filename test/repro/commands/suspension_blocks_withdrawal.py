#!/usr/bin/env python3
"""While invitations are suspended, a joined desk cannot withdraw its offer to relay. The control suspends nothing."""

from harness import run_test


def test(network, is_control):
    network.create(3)
    desk, invitation = network.create_desk("joined"), network.invite("joined")
    desk.join(invitation, "--relay", "yes")
    if not is_control:
        network.write_file("operator/registry.stamp", "1\n")
    result = desk.join(invitation, "--relay", "no", check=False)
    network.run_operator("readmit", "--invitations")
    desk.start()
    network.wait_until_settled()
    is_relay = f"127.0.0.1:{desk.port}" in network.list_desks()[desk.name].values()
    return is_relay or result.returncode != 0, f"join --relay no exited with {result.returncode}; the address is listed: {is_relay}"


run_test(test)
