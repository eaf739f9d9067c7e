#!/usr/bin/env python3
"""O9: a list in capital letters invites revoked desks again, if their names have a sharp s, a final sigma or a dotless i.

The control has other names.
"""

from harness import parse_csv, run_test


def test(network, is_control):
    names = ["Radio Süd", "Ράδιο"] if is_control else ["Radio Gießen", "Κόσμος", "Işık"]
    network.initialize()
    for name in names:
        network.invite(name)
    network.run_operator("revoke", *names)
    list_file = network.write_file("desks.csv", "name\n" + "\n".join(names).upper())
    invited = list(parse_csv(network.run_operator("invite", "--csv", list_file).stdout))
    return bool(invited), f"the import invited {invited}"


run_test(test)
