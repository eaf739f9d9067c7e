#!/usr/bin/env python3
"""TCP packets are dropped between 6 of 20 nodes and the others, while UDP passes. One of the 6 then submits tips.

The minority is the sender and 5 of its 8 outbound neighbors.
--control drops UDP packets between the two sides as well.
"""
import asyncio, re, subprocess, sys, time
sys.dont_write_bytecode = True
from harness import read_log, require, run_script, send_request, send_tip


def list_outbound_neighbors(cluster, node):
    sockets = subprocess.run(["ss", "-Htnp", "state", "established"], capture_output=True, text=True, check=True).stdout
    ports = {int(port) for port in re.findall(rf":(\d+)\s+users:.*pid={node.process.pid},", sockets)}
    return [other for other in cluster.nodes if other.port in ports]


async def run_scenario(cluster, is_control):
    sender = cluster.nodes[-1]
    cluster.set_packet_loss("partition")  # This marks the connections that are opened from now on.
    cluster.start_nodes(cluster.nodes)
    require(not await cluster.wait_until_ready(cluster.nodes, 60), "the network is not ready after 60 s")
    await send_tip(sender, "before the partition")
    minority = [sender] + list_outbound_neighbors(cluster, sender)[-5:]
    require(len(minority) == 6, f"the sender has {len(minority) - 1} outbound neighbors; expected at least 5")
    majority = [node for node in cluster.nodes if node not in minority]
    cluster.set_packet_loss("partition", [(minority, majority), (majority, minority)])
    if not is_control:
        cluster.rules["partition"] = [rule for rule in cluster.rules["partition"] if not rule.startswith("udp")]
        cluster.set_packet_loss("empty")  # This installs the remaining rules.
    cut_time = time.monotonic()

    async def submit_after(delay):
        await asyncio.sleep(delay)
        status, body, _ = await send_request(sender, "POST", "/v1/broadcasts?timeout=15s&public=true&channel=feed", b"after the cut")
        return status, body, time.monotonic() - cut_time

    answers = await asyncio.gather(*(submit_after(0.1 + 0.4 * index) for index in range(8)))
    require(any(status in (201, 202) for status, _, _ in answers), "the sender stored no submission")
    acceptance_delays = {body["id"]: round(delay, 1) for status, body, delay in answers if status == 201}
    await asyncio.sleep(35)
    holder_count = sum([bool(acceptance_delays.keys() & {entry.get("id") for entry in await read_log(node)}) for node in majority])
    return bool(acceptance_delays), (f"a minority of {len(minority)} of {len(cluster.nodes)} accepted {len(acceptance_delays)} tips that were submitted after the cut, "
                                     f"at {sorted(acceptance_delays.values())} s; over 35 s later, {holder_count} of the {len(majority)} others have any of them")


run_script(run_scenario, 20)
