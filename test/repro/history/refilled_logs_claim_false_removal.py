#!/usr/bin/env python3
"""All logs are at retention_size. Six of 10 relays get an empty data directory, one at a time, while one desk is off.

The next relay stops only when the previous one has been ready for 3 s. All relays retain every tip that the desk has missed.
--control restarts the relays in the same way and keeps their data directories.
"""
import asyncio, signal, sys
sys.dont_write_bytecode = True
from harness import read_log, require, run_script, send_request, send_tip


async def send_feed(node, tip_count):
    """Returns the IDs of tip_count accepted tips of 4,000 bytes."""
    receipts = await asyncio.gather(*(send_tip(node, "x" * 4000, "&channel=feed&public=true") for _ in range(tip_count)))
    return {receipt["id"] for receipt in receipts}


async def run_scenario(cluster, is_control):
    *relays, desk = cluster.nodes
    for node in cluster.nodes:
        cluster.set_config(node, "retention_size", "1MiB")
    cluster.start_nodes(cluster.nodes)
    require(not await cluster.wait_until_ready(cluster.nodes, 60), "the network is not ready after 60 s")
    for _ in range(3):
        await send_feed(relays[1], 100)
    await send_tip(desk, "first", "&channel=story&unlimited=true")
    await asyncio.sleep(5)
    cluster.stop_nodes([desk], signal.SIGTERM)
    for node in relays[3:]:
        cluster.stop_nodes([node], signal.SIGTERM)
        if not is_control:
            cluster.replace_disk(node, is_restored=False)
        cluster.start_nodes([node])
        require(not await cluster.wait_until_ready([node], 60), f"node {node.index} is not ready after 60 s")
        await asyncio.sleep(3)
    missed_identifiers = await send_feed(relays[1], 30)
    await asyncio.sleep(20)
    for node in relays:
        require(missed_identifiers <= {entry.get("id") for entry in await read_log(node)}, f"node {node.index} lacks a recent tip")
    cluster.start_nodes([desk])
    require(not await cluster.wait_until_ready([desk], 60), "the desk is not ready after 60 s")
    status, body, _ = await send_request(desk, "POST", "/v1/broadcasts?timeout=0s&channel=story", b"second")
    entries = await read_log(desk)
    gap_count = sum(entry.get("gap", {}).get("kind") == "time" for entry in entries)
    fetched_count = len(missed_identifiers & {entry.get("id") for entry in entries})
    return gap_count > 0 or status == 409, (f"all {len(relays)} relays retain the {len(missed_identifiers)} tips that the desk missed, and it has fetched {fetched_count}; "
                                            f"it shows {gap_count} time gaps, and its channel answers {status} {body.get('error', body.get('state'))}")


run_script(run_scenario, 10, "--retention-size=1MiB")
