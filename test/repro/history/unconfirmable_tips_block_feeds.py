#!/usr/bin/env python3
"""A desk sends a feed at the documented 20 tips a second, and is cut off for longer than the retention.

After the cut, it tries for 150 s to get one more tip of that feed accepted.
--control keeps the default retention.
"""
import asyncio, sys, time
sys.dont_write_bytecode = True
from harness import read_log, require, run_script, send_request, send_tip

FEED_PATH = "/v1/broadcasts?public=true&channel=feed&timeout=0s"
RETENTION_SECONDS, CUT_SECONDS, RECOVERY_TIMEOUT = 40, 60, 150


async def send_feed(node, duration):
    start_time = time.monotonic()
    for index in range(20 * duration):
        await asyncio.sleep(start_time + index / 20 - time.monotonic())
        await send_request(node, "POST", FEED_PATH, b"item")


async def get_pending_count(node):
    return (await send_request(node, "GET", "/v1/status"))[1]["pending_count"]


async def run_scenario(cluster, is_control):
    *others, sender = cluster.nodes
    for node in [] if is_control else cluster.nodes:
        cluster.set_config(node, "retention_age", f"{RETENTION_SECONDS}s")
    cluster.set_packet_loss("cut")  # This marks the connections that are opened from now on.
    cluster.start_nodes(cluster.nodes)
    require(not await cluster.wait_until_ready(cluster.nodes, 60), "the network is not ready after 60 s")
    await send_tip(sender, "first", "&public=true&channel=feed")
    await send_feed(sender, 5)
    cluster.set_packet_loss("cut", [([sender], others), (others, [sender])])
    await send_feed(sender, CUT_SECONDS)
    cluster.set_packet_loss("cut")
    require(not await cluster.wait_until_ready([sender], 60), "the sender is not ready 60 s after the cut")
    initial_count, start_time, identifiers, busy_count = await get_pending_count(sender), time.monotonic(), [], 0
    while time.monotonic() - start_time < RECOVERY_TIMEOUT:
        status, body, _ = await send_request(sender, "POST", FEED_PATH, b"after the cut")
        require(status in (202, 429), f"a submission returned {status} {body}")
        identifiers += [body["id"]] if status == 202 else []
        busy_count += status == 429
        await asyncio.sleep(5)
        states = [(await send_request(sender, "GET", "/v1/broadcasts/" + identifier))[1].get("state") for identifier in identifiers]
        if "accepted" in states:
            return False, f"the ready desk had {initial_count} pending tips, and a new one was accepted within {time.monotonic() - start_time:.0f} s"
    delivered_count = len(set(identifiers) & {entry.get("id") for entry in await read_log(others[1])})
    return True, (f"the feed accepted nothing for {RECOVERY_TIMEOUT} s at a ready desk: {states.count('pending')} new tips are pending, {states.count('failed')} have failed "
                  f"and {busy_count} were refused; another node retains {delivered_count} of them; "
                  f"of {initial_count} older ones, {await get_pending_count(sender) - states.count('pending')} are still pending")


run_script(run_scenario, 10, f"--retention-age={RETENTION_SECONDS}s")
