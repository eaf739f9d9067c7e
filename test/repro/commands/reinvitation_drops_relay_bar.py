#!/usr/bin/env python3
"""A plain `invite NAME` after the expiry erases the desk's `relay=no`, `domain` and `email`.

The control replaces the expired invitation with `rotate NAME`.
"""

from harness import require, run_test


def test(network, is_control):
    network.create()
    list_file = network.write_file("desks.csv", "name,email,domain,relay\nexile,exile@example.org,provider,no\n")
    network.run_operator("invite", "--csv", list_file, "--expires", "1s")
    require(lambda: network.list_desks()["exile"]["state"] == "expired", 10, "the invitation has expired")
    invitation = network.run_operator("rotate" if is_control else "invite", "exile").stdout.strip()
    desk = network.create_desk("exile")
    desk.join(invitation)
    desk.start()
    network.wait_until_settled()
    row = network.list_desks()["exile"]
    fields = {name: row[name] for name in ("relay", "address", "domain", "email")}
    expected = {"relay": "no", "address": "", "domain": "provider", "email": "exile@example.org"}
    return fields != expected, f"the member has {fields}"


run_test(test)
