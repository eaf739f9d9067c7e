#!/usr/bin/env python3
"""O2: a relay that holds a lost host's roster with one more member ignores all later rosters, and serves a revoked desk.

The site with the service and one relay is cut off, and a new desk there checks in. A standby restores the backup.
The relay returns, and then a desk is revoked. In the control, the lost roster changes a parameter instead.
"""

import os
import signal
import time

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

    new_desk = network.create_desk("South")
    new_desk.join(network.invite(new_desk.name), "--relay", "no")
    edit_site_firewall("-A")
    common_serial = relays[0].get_serial()
    if is_control:
        network.run_operator("set", "max_broadcast_rate=400")
    else:
        start_at_site(new_desk)
    require(lambda: site_relay.get_serial() > common_serial, 30, "the site's relay has the roster")
    new_desk.stop()
    require(lambda: all(relay.get_serial() == common_serial for relay in relays), 0, "no roster has crossed the cut")
    network.stop_service(signal.SIGKILL)

    network.restore_backup(backup_directory)
    site_relay.stop()  # The standby has the site's port, so the relay stays away by being down.
    edit_site_firewall("-D")
    network.start_service()
    network.run_operator("recover")
    network.appoint_directories(relays)
    network.run_operator("set", "max_broadcast_rate=300")  # any roster
    network.wait_until_settled(relays)
    site_relay.start()
    require(site_relay.is_ready, 60, "the relay has returned")
    time.sleep(10)
    network.run_operator("revoke", desk.name)
    network.wait_until_settled(relays)
    time.sleep(30)

    require(lambda: relays[0].send_tip("for members only", 60)[0] == 201, 90, "a member sends")
    has_read = wait_until(lambda: "for members only" in desk.list_payloads(), 30)
    status = site_relay.send_tip("from the site's relay", 60)[0]
    log(f"operator: roster {relays[0].get_serial()}, {list_warning_codes(network.get_health())}; "
        f"relay: roster {site_relay.get_serial()}, {site_relay.list_warnings()}")
    return bool(has_read) or status != 201, f"the revoked desk read a new tip: {bool(has_read)}; the relay's tip got {status}"


run_test(test)
