#!/usr/bin/env python3
"""O2: a relay that holds a lost host's longer roster serves a revoked desk while the join service is unreachable.

In the control, the lost roster changes a parameter instead of adding a member. With --restart, the relay then restarts 5 times.
"""

import subprocess
import sys
import time

from failover import Failover
from harness import require, run_test
from partition import start_at_site


def test(network, is_control):
    failover = Failover(network, has_single_directory=True)
    site_relay, new_desk = failover.site_relay, network.create_desk("South")
    new_desk.join(network.invite(new_desk.name), "--relay", "no")
    failover.partition_site()
    if is_control:
        network.run_operator("set", "max_broadcast_rate=400")
    else:
        start_at_site(new_desk)
    require(lambda: site_relay.get_serial() > failover.common_serial, 30, "the site's relay has the roster")
    new_desk.stop()
    failover.start_standby()
    network.wait_until_settled(failover.relays)

    subprocess.run("iptables -w -A INPUT -p tcp --dport 7411 -j DROP".split(), check=True)
    site_relay.start()
    time.sleep(20)
    network.run_operator("revoke", failover.desk.name)
    network.wait_until_settled(failover.relays)
    time.sleep(20)
    require(site_relay.get_status, 0, "the site's relay runs")
    has_read = failover.has_desk_read_new_tip()
    for _ in range(5 if "--restart" in sys.argv else 0):
        site_relay.stop()
        site_relay.start()
        time.sleep(10)
        has_read = "for members only" in failover.desk.list_payloads()
    has_relay_read = "for members only" in site_relay.list_payloads()
    return has_read or not has_relay_read, (f"the revoked desk read a new tip: {has_read}; "
                                            f"the relay read it: {has_relay_read}, and warns {site_relay.list_warnings()}")


run_test(test)
