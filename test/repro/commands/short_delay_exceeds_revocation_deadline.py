#!/usr/bin/env python3
"""O2: with an activation delay of 3 s, a revocation just after a publication takes effect after more than 6 s.

In the control no roster is pending. No member may become stale meanwhile.
"""

import datetime
import time

from harness import run_test, wait_until


def test(network, is_control):
    network.create()
    relays = list(network.desks)
    spies = [network.admit_desk(f"spy{index}", relay="no") for index in range(5)]
    network.wait_until_settled()
    delays, warnings = [], set()
    for index, spy in enumerate(spies):
        health = network.get_health()
        time.sleep(2 + index / 5 - time.time() % 1)
        if not is_control:
            network.run_operator("rotate-signing-key", "--operator-key", network.operator_key_file)
            wait_until(lambda: network.get_health()["published_serial"] > health["published_serial"], 20, 0.02)
        revoked_at = time.time()
        network.run_operator("revoke", spy.name)
        while time.time() < revoked_at + 12:
            warnings.update(code for relay in relays for code in relay.list_warnings())
            time.sleep(0.05)
        later = network.get_health()
        activation = datetime.datetime.fromisoformat(later["activation_time"].replace("Z", "+00:00")).timestamp()
        delays.append(round(activation - revoked_at, 2) if later["member_count"] < health["member_count"] else float("inf"))
    return max(delays) > 6 or "roster_stale" in warnings, f"the revocations took {delays} s; the relays warned {sorted(warnings)}"


run_test(test)
