#!/usr/bin/env python3
"""O2: a relay that was cut off with the operator's lost host brings back rosters that undo a later revocation.

The site with the service and one relay is cut off, and the service signs three rosters there. A standby restores
the backup and revokes a desk. Then the relay alone returns. In the control, the lost host signs nothing.
"""

import os
import signal

from harness import list_warning_codes, log, require, run_test, wait_until
from partition import edit_site_firewall, start_at_site, use_service_group


def test(network, is_control):
    use_service_group(network)
    edit_site_firewall("mark")
    network.create(6)
    site_relay, *relays = network.desks
    desk = network.admit_desk("North", "no")
    site_relay.stop()
    start_at_site(site_relay)
    network.wait_until_settled()
    backup_directory = os.path.join(network.root, "backup")
    network.run_operator("backup", backup_directory)

    edit_site_firewall("-A")
    common_serial = relays[0].get_serial()
    for rate in () if is_control else (400, 300, 200):
        serial = network.get_health()["published_serial"]
        network.run_operator("set", f"max_broadcast_rate={rate}")
        require(lambda: site_relay.get_serial() > serial, 30, "the site's relay has the roster")
    require(lambda: all(relay.get_serial() == common_serial for relay in relays), 0, "no roster has crossed the cut")
    network.stop_service(signal.SIGKILL)

    network.restore_backup(backup_directory)
    site_relay.stop()  # The standby has the site's port, so the relay stays away by being down.
    edit_site_firewall("-D")
    network.start_service()
    network.run_operator("recover")
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    require(lambda: desk.send_tip("after the revocation")[0] == 403, 10, "the desk is revoked")

    site_relay.start()
    wait_until(desk.is_ready, 60)
    require(lambda: relays[0].send_tip("for members only", 60)[0] == 201, 90, "a member sends")
    has_read = wait_until(lambda: "for members only" in desk.list_payloads(), 30)
    status = desk.send_tip("after the relay's return", 60)[0]
    log(f"operator: {list_warning_codes(network.get_health())}")
    return bool(has_read) or status != 403, f"the revoked desk read a new tip: {bool(has_read)}; its own tip got {status}"


run_test(test)
