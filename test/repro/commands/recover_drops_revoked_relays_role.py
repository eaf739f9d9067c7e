#!/usr/bin/env python3
"""O5, O10: after recover, a plain `join` turns a relay that returns from a revocation into a non-relay.

The invitation is spent. The control restores no backup.
"""

import os

from harness import log, require, run_test


def test(network, is_control):
    network.create(5)
    *relays, desk = network.desks
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    if not is_control:
        network.restore_backup(backup_directory)
        network.start_service()
        require(lambda: network.get_health().get("serial_in_force") == relays[0].get_serial(), 60, "the directory node has the roster")
        network.run_operator("recover")
        network.wait_until_settled(relays)

    result = desk.join(network.run_operator("rotate", desk.name).stdout.strip())
    log(result.stdout)
    require(desk.is_ready, 60, "the desk has returned")
    is_relay = desk.get_status()["relay"]
    return not is_relay, f"join exited with 0; the desk relays: {is_relay}"


run_test(test)
