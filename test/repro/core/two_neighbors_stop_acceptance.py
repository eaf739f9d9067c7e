#!/usr/bin/env python3
"""Two of 12 relays send their frames to each desk every 4.28 s, in alternation. They drop nothing.

--control forwards every 3 s instead.
"""
import time

from batching_proxy import BATCH_INTERVAL_S, BatchingProxy
from harness import list_ids, log, map_in_parallel, require, run_script

RELAY_COUNT, COLLUDER_COUNT, DESK_COUNT = 12, 2, 16
TIMEOUT_S, MAX_DELAY_S = 90, 20


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    relays = [network.join_desk(True) for _ in range(RELAY_COUNT - 1)]
    desks = [network.join_desk(False) for _ in range(DESK_COUNT)]
    proxy = BatchingProxy(desks, relays[:COLLUDER_COUNT], interval=3 if is_control else BATCH_INTERVAL_S)
    network.start_nodes(relays)
    network.start_nodes(desks)
    time.sleep(20)
    senders = [desk for desk in desks if len(proxy.list_regular_links(desk)) == COLLUDER_COUNT]
    require(senders, "no desk has both colluders as neighbors")
    log(f"{len(senders)} of {DESK_COUNT} desks have both colluders as neighbors")

    def measure_acceptance(sender):
        started_at = time.monotonic()
        code, receipt = sender.submit(b"tip", TIMEOUT_S)
        require(code in (201, 202), f"desk {sender.index} answered {code} {receipt}")
        if code == 202:
            log(f"desk {sender.index}: pending, delivered={receipt['id'] in list_ids(relays[-1].read_entries())}, {sender.describe_status()}")
        return round(time.monotonic() - started_at)

    baseline = sorted(map_in_parallel(measure_acceptance, senders))
    proxy.is_marked = lambda desk: True
    time.sleep(5)
    durations = sorted(map_in_parallel(measure_acceptance, senders))
    return durations[-1] > baseline[-1] + MAX_DELAY_S, (
        f"seconds until acceptance: {baseline} before, {durations} with batches ({TIMEOUT_S} means still pending)")


run_script(run_scenario)
