#!/usr/bin/env python3
"""O10: a relay that holds a lost host's longer roster cannot return with a new key.

As in longer_lost_roster_strands_relay.py, but the operator replaces the key of the lost site's relay before that returns.
In the control, the lost roster changes a parameter instead of adding a member.
"""

import os
import time

from harness import log, require, run_test, wait_until
from partition import edit_site_firewall, start_at_site, use_service_group


def test(network, is_control):
    use_service_group(network)
    edit_site_firewall("mark")
    network.create(6)
    site_relay, *relays = network.desks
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
    site_relay.stop()
    require(lambda: all(relay.get_serial() == common_serial for relay in relays), 0, "no roster has crossed the cut")

    network.restore_backup(backup_directory)
    edit_site_firewall("-D")
    network.start_service()
    network.run_operator("recover")
    network.wait_until_settled(relays)
    site_relay.join(network.run_operator("rotate", site_relay.name).stdout.strip())
    site_relay.start()
    time.sleep(5)
    has_returned = wait_until(lambda: network.is_settled([site_relay]), 120)
    log(site_relay.get_status().get("warnings"))
    return not has_returned, (f"the relay uses roster {site_relay.get_serial()}, and the others {relays[0].get_serial()}; "
                              f"its tip got {site_relay.send_tip('tip')[0]}")


run_test(test)
