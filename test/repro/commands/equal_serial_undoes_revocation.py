#!/usr/bin/env python3
"""O2, O12, O13: a state whose unspread roster has the network's serial undoes a published revocation.

The primary host is cut off, and signs one roster that reaches nobody. A standby restores the backup and revokes a
desk. The primary's state is then put back; with --backup, a backup of it. In the control, the primary signs nothing.
"""

import os
import sys

from harness import list_warning_codes, log, require, run_test, wait_until
from partition import edit_service_firewall, use_service_group


def test(network, is_control):
    use_service_group(network)
    network.create()
    relays = list(network.desks)
    desk = network.admit_desk("North", "no")
    network.wait_until_settled()
    backup_directory, primary_directory = os.path.join(network.root, "backup"), network.state_directory
    network.run_operator("backup", backup_directory)

    edit_service_firewall("-A")
    for rate in () if is_control else (400, 300):
        serial = network.get_health()["published_serial"]
        network.run_operator("set", f"max_broadcast_rate={rate}")
        require(lambda: network.get_health()["published_serial"] > serial, 30, "the primary signs a roster")
    if "--backup" in sys.argv:
        primary_directory = os.path.join(network.root, "last_backup")
        network.run_operator("backup", primary_directory)
    network.stop_service()
    edit_service_firewall("-D")

    network.state_directory = backup_directory
    network.start_service()
    network.run_operator("recover")
    network.wait_until_settled()
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    require(lambda: desk.send_tip("after the revocation")[0] == 403, 10, "the desk is revoked")
    log(f"the network has roster {relays[0].get_serial()}")
    network.stop_service()

    network.state_directory = primary_directory
    network.start_service()
    require(lambda: network.get_health().get("ready"), 60, "the directory node is ready")
    result = network.run_operator("recover", check=False)
    log(f"{result.stdout}{result.stderr}{list_warning_codes(network.get_health())}")
    network.run_operator("set", "max_broadcast_rate=450")  # any later roster
    network.wait_until_settled(relays)
    relays[0].send_tip("for members only", 60)
    has_read = wait_until(lambda: "for members only" in desk.list_payloads() and desk.is_ready(), 60)
    status = desk.send_tip("after the return of the primary", 60)[0]
    return bool(has_read) or status != 403, f"the revoked desk read a new tip: {bool(has_read)}; its own tip got {status}"


run_test(test)
