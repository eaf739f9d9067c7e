#!/usr/bin/env python3
"""O9: after recover, an import cannot give a relay the failure domain that the backup has, although `list` shows it.

The control restores no backup.
"""

import os

from harness import run_test


def import_domain(network, domain):
    network.run_operator("invite", "--csv", network.write_file("desks.csv", f"name,domain\nrelay0,{domain}\nrelay1,A\n"))
    network.wait_until_settled()


def test(network, is_control):
    network.create()
    import_domain(network, "A")
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    import_domain(network, "B")
    if not is_control:
        network.restore_backup(backup_directory)
        network.start_service()
        network.run_operator("recover")
    import_domain(network, "A")
    rows = [network.list_desks()[name] for name in ("relay0", "relay1")]
    domains = [network.read_roster()["domains"][int(row["index"])] for row in rows]
    return domains[0] != domains[1], f"list has the domains {[row['domain'] for row in rows]}, and the roster {domains}"


run_test(test)
