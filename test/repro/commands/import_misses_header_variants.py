#!/usr/bin/env python3
"""An import ignores the column "Relay?", and invites a late repeat of the header in another letter case.

The control has the header "name,relay" both times.
"""

from harness import run_test


def test(network, is_control):
    network.initialize()
    header = "name,relay\n" if is_control else "Name,Relay?\n"
    text = header + "".join(f"desk {index},no\n" for index in range(60)) + header.lower() + "last,no\n"
    network.run_operator("invite", "--csv", network.write_file("desks.csv", text))
    desks = network.list_desks()
    return "name" in desks or desks["last"]["relay"] != "no", f"the header is a desk: {'name' in desks}; relay is {desks['last']['relay']!r}"


run_test(test)
