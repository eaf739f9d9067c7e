#!/usr/bin/env python3
"""D14: a desk whose clock is 5 hours fast dates its log in the future, and a restart of a second then ends its channel.

For its first 10 s, the desk's datagrams reach only 3 of the 9 other relays. Feeds send about 60 tips a second, and the desk's log is at its
size limit. A tip must arrive in the moment at which the desk gains its majority, so the start is repeated up to 6 times.
--control starts the desk with the right clock.
"""
import datetime
import time

from clocks import HOUR, restart_with_offset, start_with_offset
from harness import log, run_script, start_feed, wait_until, require, list_ids


def measure_lead_seconds(node):
    """Return received_at of the newest entry minus network time."""
    received_at = node.send_request("GET", "/v1/messages/search?limit=1")[1]["messages"][0]["received_at"]
    return (datetime.datetime.fromisoformat(received_at) - datetime.datetime.fromisoformat(node.get_status()["network_time"])).total_seconds()


def run_scenario(network, is_control):
    nodes = network.generate_devnet(10, history="1MiB")
    *relays, desk = nodes
    desk.set_config(retention_size="1MiB")
    network.start_nodes(nodes)
    for node in relays[:4]:
        start_feed(node, 0.05)
    for _ in range(6):
        desk.stop()
        network.partition([desk], relays[3:], ["udp"])
        start_with_offset(desk, 0 if is_control else 5 * HOUR)
        time.sleep(10)
        network.heal_partition()
        network.wait_until_ready([desk])
        lead_seconds = measure_lead_seconds(desk)
        log(f"received_at is {lead_seconds:.0f} s after network time")
        if lead_seconds > 60:
            break
    restart_with_offset([desk], 0)
    tip_id = desk.broadcast(b"part 1", channel="story", unlimited="true")
    require(wait_until(lambda: tip_id not in list_ids(desk.read_entries()), 120, 3), "retention did not remove the tip")
    restart_with_offset([desk], 0)
    code, body = desk.submit(b"part 2", 0, channel="story")
    return lead_seconds > 60 or code == 409, (f"received_at is {lead_seconds:.0f} s after network time; after a restart with the right clock, "
                                              f"a channel that was opened later answers {code} {body.get('error', body.get('state'))}")


run_script(run_scenario)
