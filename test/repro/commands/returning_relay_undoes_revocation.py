#!/usr/bin/env python3
"""O2: a relay that was cut off with the operator's lost host brings back rosters that undo a later revocation.

The site with the service and one relay is cut off, and the service signs three rosters there. A standby restores
the backup and revokes a desk. Then the relay alone returns. In the control, the lost host signs nothing.
"""

from failover import Failover
from harness import require, run_test


def test(network, is_control):
    failover = Failover(network, has_single_directory=True)
    failover.partition_site()
    for rate in () if is_control else (400, 300, 200):
        serial = network.get_health()["published_serial"]
        network.run_operator("set", f"max_broadcast_rate={rate}")
        require(lambda: failover.site_relay.get_serial() > serial, 30, "the site's relay has the roster")
    failover.start_standby()
    return failover.check_revocation_after_return()


run_test(test)
