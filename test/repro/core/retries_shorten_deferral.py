#!/usr/bin/env python3
"""P4: among 1,000 members, a tip with many attempts is deferred by up to 1 hour after an outage, instead of 7.2 hours.

The senders' cells are dropped until they warn broadcast_deferred. They are then down for 8 hours. With the documented
deferral, 0.8% of them may send within OBSERVATION_S of their return. --control begins the outage after the first attempts.
test/repro/run needs REPRO_TIMEOUT_S=1800.
"""
import math
import time

from clocks import HOUR, restart_with_offset
from harness import BASE_GROUP_ID, list_ids, log, map_in_parallel, require, run_nft, run_script, stop_nodes, wait_until
from slow_link_skips_deferral import create_network

TIPS_PER_SENDER, OBSERVATION_S, DEFERRAL_SPREAD_S, SIGNIFICANCE = 4, 200, 7.2 * HOUR, 0.001


def run_outage(relays, senders, is_control):
    network = relays[0].network
    service = network.start_process([network.program, "operator", "serve", "--activation-delay", "5s"],
                                    network.directory + "/operator.log", env=network.get_operator_environment())
    network.start_nodes(relays + senders)
    network.run_command("operator", "set", "quiet_skip_count=0")  # a quiet network needs three times as long for the attempts
    groups = ", ".join(str(BASE_GROUP_ID + sender.index) for sender in senders)
    run_nft("table inet mtu { chain output { type filter hook output priority 0;\n"
            f"meta skgid {{ {groups} }} udp length > 900 meta mark set 7\n}}\n"
            "chain input { type filter hook input priority 0; meta mark 7 drop; }\n}")
    tip_ids = map_in_parallel(lambda sender: {sender.store_broadcast(b"tip") for _ in range(TIPS_PER_SENDER)}, senders)

    def count_deferring_senders():
        return sum("broadcast_deferred" in sender.list_warnings() for sender in senders)

    log("the tips are stored")
    require(is_control or wait_until(lambda: count_deferring_senders() == len(senders), 900, 5), "the attempts did not reach their limit")
    time.sleep(20)
    log(f"{count_deferring_senders()} desks warn broadcast_deferred before the outage")
    stop_nodes(senders)
    network.appoint_directories(relays)
    service.terminate()
    service.wait(60)
    require(not list_ids(relays[0].read_entries()), "a tip arrived before the outage")
    network.heal_partition()
    restart_with_offset(relays, 8 * HOUR)
    return_time = time.monotonic()
    restart_with_offset(senders, 8 * HOUR)
    time.sleep(return_time + OBSERVATION_S - time.monotonic())
    delivered_ids = set(list_ids(relays[0].read_entries()))
    count, share = sum(bool(ids & delivered_ids) for ids in tip_ids), OBSERVATION_S / DEFERRAL_SPREAD_S
    p_value = sum(math.comb(len(senders), k) * share**k * (1 - share)**(len(senders) - k) for k in range(count, len(senders) + 1))
    return p_value < SIGNIFICANCE, (f"{count} of {len(senders)} desks sent {len(delivered_ids)} tips within {OBSERVATION_S} s of their return; "
                                    f"expected {share * len(senders):.2f} desks, p = {p_value:.1g}")


if __name__ == "__main__":
    run_script(lambda network, is_control: run_outage(*create_network(network), is_control))
