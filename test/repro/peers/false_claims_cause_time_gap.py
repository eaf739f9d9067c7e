#!/usr/bin/env python3
"""While 40% of the relays are down, 20% that lie give online relays a time gap for which no tip is missing.

With --control, the liars' claims end in the future, as in the unit tests.
"""
import os
import subprocess
import time

from harness import require_value, run_test, wait_until

MEMBER_COUNT = 10
OBSERVATION_S = 75


def list_gaps(node):
    return [entry["gap"] for entry in node.read_entries() if "gap" in entry]


def check_gaps(network, is_control):
    network.start_devnet(MEMBER_COUNT)
    targets, stopped_nodes, second_liar = network.nodes[:4], network.nodes[4:8], network.nodes[8]
    code, receipt = targets[1].submit_tip("honest tip")
    require_value(code == 201, f"the submission got {code}: {receipt}")
    network.stop_node(second_liar)
    second_mock = network.start_process([os.path.join(network.directory, "mock_member"), second_liar.config],
                                        stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    for node in stopped_nodes:
        network.stop_node(node)
    offset_ms = 3_600_000 if is_control else -100
    network.send_mock_command("repeat_claims", offset_ms)
    print("repeat_claims", offset_ms, file=second_mock.stdin, flush=True)
    time.sleep(OBSERVATION_S)
    require_value(wait_until(lambda: all(node.has_delivered(receipt["id"]) for node in targets), 5), "a target lacks the only tip")
    gaps = [list_gaps(node) for node in targets]
    print("first gaps:", [node_gaps[:1] for node_gaps in gaps])
    return any(gaps), f"{len(targets)} relays that stayed online and have every tip recorded {list(map(len, gaps))} gaps"


run_test(check_gaps)
