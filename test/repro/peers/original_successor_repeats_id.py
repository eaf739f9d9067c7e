#!/usr/bin/env python3
"""D2: a member signs a channel's second tip as an original for 10 hours. Every node delivers that ID 10 times, without a restart.

With --control, the later versions are marked as renewed.
"""
import collections
import time

from harness import require_value, run_test

FORM_ORIGINAL, FORM_RENEWED = 1, 2


def check_duplicates(network, is_control):
    network.start_devnet(8)
    network.send_mock_command("repeat_successor", network.nodes[1].index, FORM_RENEWED if is_control else FORM_ORIGINAL)
    time.sleep(20)
    require_value(all(node.has_payload("part 2") for node in network.nodes), "a node lacks the second tip")
    counts = [max(collections.Counter(entry["id"] for entry in node.read_entries() if "id" in entry).values()) for node in network.nodes]
    return max(counts) > 1, f"the honest nodes delivered one ID {counts} times"


run_test(check_duplicates)
