#!/usr/bin/env python3
"""A third of the relays report a flood that does not exist, and honest desks require tokens. With --control, they do not lie."""

import subprocess
import time

from harness import run_test

MEMBER_COUNT = 21
LIAR_COUNT = 7
DURATION_S = 120
MAX_REQUIRING_SHARE = 0.005


def test(network, is_control):
    network.run_devnet_command(MEMBER_COUNT)
    members, mock_program = [*network.nodes, network.mock_node], network.build_mock()
    honest_nodes = members[:-LIAR_COUNT]
    for node in members[-LIAR_COUNT:]:
        network.stop_node(node)
        network.mock = network.start_process([mock_program, node.config], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
        if not is_control:
            network.send_mock_command("report_flood")
    network.wait_until_ready(honest_nodes)
    samples, deadline = [], time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        samples += ["tokens_required" in node.list_warnings() for node in honest_nodes]
        time.sleep(0.25)
    return sum(samples) > MAX_REQUIRING_SHARE * len(samples), f"{sum(samples)} of {len(samples)} statuses had the warning tokens_required"


run_test(test)
