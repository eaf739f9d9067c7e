#!/usr/bin/env python3
"""The shared forged orphans of three members among ten give relays with an earlier time gap a false time gap.

With --control, only two members offer them.
"""
import os
import subprocess
import time

from harness import require_value, run_test, wait_until

MEMBER_COUNT = 10
RETURNING_COUNT = 3
RETENTION_S = 20
OBSERVATION_S = 70


def list_gaps(node):
    return [entry["gap"] for entry in node.read_entries() if "gap" in entry]


def send_accepted_tip(sender):
    code, receipt = sender.submit_tip("honest tip")
    require_value(code == 201, f"a submission got {code}: {receipt}")
    return receipt["id"]


def check_gaps(network, is_control):
    network.start_devnet(MEMBER_COUNT, f"--retention-age={RETENTION_S}s")
    sender, targets = network.nodes[1], network.nodes[4:4 + RETURNING_COUNT]  # Nodes 0 to 3 are the directories.
    for node in targets:
        network.stop_node(node)
    send_accepted_tip(sender)
    time.sleep(RETENTION_S + 10)
    for node in targets:
        network.start_node(node)
    network.wait_until_ready(network.nodes)
    require_value(wait_until(lambda: all(map(list_gaps, targets)), 30), "a returned relay recorded no time gap")
    further_mocks = []
    for node in network.nodes[-2:]:
        network.stop_node(node)
        further_mocks.append(network.start_process([os.path.join(network.directory, "mock_member"), node.config],
                                                   stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True))
    time.sleep(20)
    initial_counts = [len(list_gaps(node)) for node in targets]
    if not is_control:
        network.send_mock_command("offer_shared_orphans")
    for mock in further_mocks:
        print("offer_shared_orphans", file=mock.stdin, flush=True)
    deadline, tip_count = time.monotonic() + OBSERVATION_S, 0
    while time.monotonic() < deadline:
        tip_id = send_accepted_tip(sender)
        require_value(wait_until(lambda: all(node.has_delivered(tip_id) for node in targets), 10), "a target lacks a tip")
        tip_count += 1
    new_gaps = [[gap for gap in list_gaps(node)[count:] if gap["kind"] == "time"] for node, count in zip(targets, initial_counts)]
    print("first new gaps:", [gaps[:1] for gaps in new_gaps])
    return any(new_gaps), (f"the {len(targets)} relays delivered all {tip_count} tips of {OBSERVATION_S} s, and recorded "
                           f"{[len(gaps) for gaps in new_gaps]} time gaps in that interval")


run_test(check_gaps)
