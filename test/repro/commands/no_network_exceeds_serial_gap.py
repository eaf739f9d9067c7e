#!/usr/bin/env python3
"""O2: after one `recover --no-network`, a partitioned host signs more rosters than the standby skips.

The site's relay brings the last one back. In the control, the host signs 3 rosters. A run takes 10 to 20 minutes.
"""

from failover import Failover
from harness import list_warning_codes, log, require, run_test


def test(network, is_control):
    def is_blocked():
        return "publication_blocked" in list_warning_codes(network.get_health())

    failover = Failover(network, has_single_directory=True)
    failover.partition_site()
    require(lambda: not network.get_health()["ready"], 60, "the directory node has lost its majority")
    network.run_operator("recover", "--no-network")
    for index in range(3 if is_control else 204):
        serial = network.get_health()["published_serial"]
        network.run_operator("set", f"max_broadcast_rate={400 + index % 2}")
        require(lambda: network.get_health()["published_serial"] > serial or is_blocked(), 30, "the service signs or refuses")
        if is_blocked():
            break
    log(f"the site's relay has roster {failover.site_relay.get_serial()}")
    failover.start_standby()
    return failover.check_revocation_after_return()


run_test(test)
