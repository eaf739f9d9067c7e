#!/usr/bin/env python3
"""D9, S5: in a network that is older than its retention, 6 of 10 relays get an empty data directory, one at a time, while a desk is off.

The next relay stops only when the previous one has been ready for 3 s. All nodes have the same retention_age, the desk is off for
much less than that, and every relay retains every tip that the desk has missed.
--control omits the first tip, so that retention has removed nothing yet, as in a young network.
"""
import shutil
import time

from harness import list_gaps, list_ids, log, require, run_script, start_feed, wait_until

RETENTION_SECONDS = 190


def run_scenario(network, is_control):
    nodes = network.generate_devnet(10, retention_age=f"{RETENTION_SECONDS}s")
    *relays, desk = nodes
    network.start_nodes(nodes)
    if not is_control:
        relays[0].broadcast(b"old tip")
        require(wait_until(lambda: not any(list_ids(node.read_entries()) for node in nodes), RETENTION_SECONDS + 30),
                "retention did not remove the first tip")
    start_feed(relays[0])
    desk.broadcast(b"part 1", channel="story", unlimited="true")
    pending_id = desk.store_broadcast(b"pending tip")
    require(wait_until(lambda: pending_id in list_ids(desk.read_entries()), 30, 0.1), "the pending tip was not delivered")
    desk.stop()
    stop_time = time.monotonic()
    for node in relays[3:]:
        node.stop()
        shutil.rmtree(node.data_directory)
        network.start_nodes([node])
        time.sleep(3)
        log(f"relay {node.index} is ready, with gaps {[entry['gap'] for entry in list_gaps(node.read_entries(), ['time'])]}")
    time.sleep(15)
    expected_ids = set(list_ids(relays[0].read_entries()))
    network.start_nodes([desk])
    time.sleep(12)
    require(time.monotonic() - stop_time < RETENTION_SECONDS - 30, "the erasures took too long for the retention")
    require(all(expected_ids <= set(list_ids(node.read_entries())) for node in nodes), "a node lacks a tip")
    gaps = [entry["gap"] for entry in list_gaps(desk.read_entries(), ["time"])]
    state = desk.get_state(pending_id)
    code, body = desk.submit(b"part 2", 0, channel="story")
    return bool(gaps) or code == 409 or state == "failed", (
        f"all 10 nodes hold all {len(expected_ids)} tips; the desk has the time gaps {gaps}, its delivered tip is {state}, "
        f"and its channel answers {code} {body.get('error', body.get('state'))}")


run_script(run_scenario)
