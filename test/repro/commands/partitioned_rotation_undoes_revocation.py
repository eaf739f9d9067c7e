#!/usr/bin/env python3
"""O2: `rotate-signing-key` on a partitioned host signs a serial above all of the standby's, and undoes its revocation.

The site's relay brings that roster back. In the control, the key is not replaced.
With --no-network, the operator first runs `recover --no-network` there (journal/bugs/no-network-fork-undoes-revocation.md).
"""

import sys
import time

from failover import Failover
from harness import list_warning_codes, log, require, run_test, wait_until


def test(network, is_control):
    failover = Failover(network)
    failover.partition_site()
    partition_time = time.monotonic()
    require(lambda: {"majority_unproven", "no_majority"} & set(list_warning_codes(network.get_health())), 60, "the service warns")
    log(f"the service warns after {time.monotonic() - partition_time:.1f} s")
    if "--no-network" in sys.argv:
        require(lambda: not network.get_health()["ready"], 60, "the directory node has lost its majority")
        network.run_operator("recover", "--no-network")
    if not is_control:
        network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
    wait_until(lambda: failover.site_relay.get_serial() > failover.common_serial, 15)
    log(f"the site's relay has roster {failover.site_relay.get_serial()}; operator: {list_warning_codes(network.get_health())}")
    failover.start_standby()
    return failover.check_revocation_after_return()


run_test(test)
