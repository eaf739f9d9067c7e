#!/usr/bin/env python3
"""Two clients repeat an accepted submission after about 130 s, with its Idempotency-Key and Idempotency-Stamp.

Before that, all nodes restart with a wall clock that is 100 s back. One sender is killed, and the other stops cleanly.
--control restarts them without the step. It needs x86-64; the host's clock is unchanged.
"""
import asyncio, base64, signal, sys
sys.dont_write_bytecode = True
from clock_step_defeats_stamp import start_with_clock_patch, submit_with_stamp
from harness import read_log, require, run_script, send_request


async def run_scenario(cluster, is_control):
    cluster.start_nodes(cluster.nodes)
    require(not await cluster.wait_until_ready(cluster.nodes, 60), "the network is not ready after 60 s")
    requests = [(node, text, (await send_request(node, "GET", "/v1/status"))[1]["idempotency_stamp"])
                for node, text in zip(cluster.nodes[1:], ("killed", "stopped"))]
    answers = await asyncio.gather(*(submit_with_stamp(*request) for request in requests))
    require(all(status == 201 for status, _ in answers), f"the submissions returned {answers}; expected 201")
    await asyncio.sleep(124)
    cluster.stop_nodes([cluster.nodes[1]])
    cluster.stop_nodes([node for node in cluster.nodes if node.process], signal.SIGTERM)
    for node in cluster.nodes:
        start_with_clock_patch(cluster, node, 0 if is_control else -100)
    require(not await cluster.wait_until_ready(cluster.nodes, 60), "the network is not ready 60 s after the restart")
    repeats = await asyncio.gather(*(submit_with_stamp(*request) for request in requests))
    await asyncio.sleep(5)
    payloads = [base64.b64decode(entry["payload"]).decode() for entry in await read_log(cluster.nodes[3]) if "payload" in entry]
    delivery_counts = [payloads.count(text) for _, text, _ in requests]
    has_bug = delivery_counts != [1, 1] or any(status != 410 for status, _ in repeats)
    return has_bug, f"the repeats of two accepted tips got {repeats}; another node has delivered them {delivery_counts} times"


run_script(run_scenario, 6)
