#!/usr/bin/env python3
"""A node answers 409 submission_expired ("never will"), and stores the same request after a crash and a step of all clocks by -40 s.

With --control, the node stops cleanly instead.
"""
import http.client
import json
import signal
import time

from clocks import restart_with_offset
from harness import list_ids, require, run_script


def submit_with_stamp(node, stamp):
    connection = http.client.HTTPConnection(node.api_address, timeout=60)
    headers = {"Authorization": "Bearer " + node.api_token, "Idempotency-Key": "key-1", "Idempotency-Stamp": stamp}
    connection.request("POST", "/v1/broadcasts?timeout=40s", b"a tip", headers)
    response = connection.getresponse()
    return response.status, json.loads(response.read()).get("error")


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    network.start_nodes(nodes)
    sender = nodes[1]
    time.sleep(20)  # The stamp is then under 40 s older than the outbox's write at an uptime of 60 s.
    stamp = sender.get_status()["idempotency_stamp"]
    time.sleep(62)
    first_answer = submit_with_stamp(sender, stamp)
    require(first_answer == (409, "submission_expired"), f"the first request got {first_answer}; expected 409")
    sender.stop(signal.SIGTERM if is_control else signal.SIGKILL)
    restart_with_offset(nodes, -40)
    second_answer = submit_with_stamp(sender, stamp)
    delivery_count = len(list_ids(nodes[3].read_entries()))
    return delivery_count > 0, f"the requests got {first_answer} and {second_answer}; another node has {delivery_count} tips"


run_script(run_scenario)
