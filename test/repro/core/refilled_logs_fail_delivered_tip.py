#!/usr/bin/env python3
"""A desk stops while its tip is pending, and 8 of 10 relays then refill a full log. The desk reports the tip as failed, although all retain it.

--control restarts the relays with their logs.
"""
import shutil
import signal
import time

from harness import list_gaps, list_ids, log, require, run_script, send_to_all_channels, wait_until


def run_scenario(network, is_control):
    *relays, desk = nodes = network.generate_devnet(10, retention_size="1MiB")
    network.start_nodes(nodes)
    send_to_all_channels(relays[:4], 80, b"x" * 4000, 30)
    time.sleep(45)
    tip_id = desk.store_broadcast(b"tip", channel="feed", public="true")
    require(wait_until(lambda: tip_id in list_ids(relays[0].read_entries()), 10, 0.05), "the tip did not spread")
    desk.stop(signal.SIGKILL)
    for node in relays[1:]:
        node.stop()
        if not is_control:
            shutil.rmtree(node.inbox_directory)
        network.start_nodes([node])
        time.sleep(3)
    network.start_nodes([desk])
    require(wait_until(lambda: desk.get_state(tip_id) != "pending", 60), "the tip stays pending")
    require(all(tip_id in list_ids(node.read_entries()) for node in nodes), "a relay has removed the tip")
    log(f"the gaps are {[[entry['gap'] for entry in list_gaps(node.read_entries())] for node in nodes]}")
    return desk.get_state(tip_id) != "accepted", f"all relays retain the tip, and its desk reports it as {desk.get_state(tip_id)}"


run_script(run_scenario)
