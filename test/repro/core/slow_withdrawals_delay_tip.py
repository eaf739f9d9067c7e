#!/usr/bin/env python3
"""P1, D1: a fifth of the members raise a node's request timeout to 5 s, and then withdraw a tip one after the other.

With --control, they supply their own messages at once, so the timeout stays at 0.6 s.
TREECAST_SOURCE names the source tree against which _stalling_members is built. The tree is not changed.
"""
import collections
import json
import os
import subprocess
import time

from harness import list_gaps, list_ids, log, require, run_script, wait_until

NODE_COUNT, MOCK_COUNT, TARGET_COUNT, MAX_TRIAL_COUNT = 45, 9, 6, 3


def build_mock(directory):
    require("TREECAST_SOURCE" in os.environ, "TREECAST_SOURCE is not set")
    source = os.path.abspath(os.environ["TREECAST_SOURCE"])
    overlay_path, program = os.path.join(directory, "overlay.json"), os.path.join(directory, "stalling_members")
    mock_path = os.path.join(os.path.dirname(os.path.abspath(__file__)), "_stalling_members", "main.go")
    with open(overlay_path, "w") as overlay:
        json.dump({"Replace": {os.path.join(source, "cmd", "stalling_members", "main.go"): mock_path}}, overlay)
    subprocess.run(["go", "build", "-overlay", overlay_path, "-o", program, "./cmd/stalling_members"], cwd=source, check=True)
    return program


def run_scenario(network, is_control):
    program, events_path = build_mock(network.directory), os.path.join(network.directory, "events")
    nodes = network.generate_devnet(NODE_COUNT)
    honest, sender, targets = nodes[:-MOCK_COUNT], nodes[1], nodes[2:2 + TARGET_COUNT]
    network.start_nodes(honest)
    with open(events_path, "w") as events_file:
        mock = subprocess.Popen(
            [program, str(int(not is_control)), ",".join(str(node.index) for node in targets),
             *(node.config_path for node in nodes[-MOCK_COUNT:])],
            stdin=subprocess.PIPE, stdout=events_file, text=True, start_new_session=True)
    network.processes.append(mock)

    def list_events(name):
        with open(events_path) as events_file:
            return [line.split()[-1] for line in events_file if line.startswith(name)]

    time.sleep(8)
    for trial in range(MAX_TRIAL_COUNT):
        print(file=mock.stdin, flush=True)
        require(wait_until(lambda: len(list_events("armed")) > trial, 30), "the mock did not finish its own messages")
        earlier_request_count = len(list_events("requested"))
        for _ in range(20):
            sender.store_broadcast(b"honest tip")
            if wait_until(lambda: len(list_events("holding")) > trial, 4, 0.1):
                break
        require(len(list_events("holding")) > trial, "no mock member was a leaf of 20 tips")
        tip_id = list_events("holding")[trial]
        require(wait_until(lambda: sender.get_state(tip_id) == "accepted", 60, 0.1), "the tip was not accepted")
        accepted_time, lacking = time.monotonic(), honest

        def is_delivered():
            nonlocal lacking
            lacking = [node for node in lacking if tip_id not in list_ids(node.read_entries())]
            return not lacking

        wait_until(is_delivered, 30)
        late_nodes = lacking
        for node in late_nodes:
            log(f"node {node.index} lacks the tip: {node.describe_status()}, {len(list_gaps(node.read_entries()))} gaps")
        wait_until(is_delivered, 30)
        delay = time.monotonic() - accepted_time
        log(f"last delivery {delay:.1f} s after acceptance; requests to mock members, by target: "
            f"{dict(collections.Counter(list_events('requested')[earlier_request_count:]))}")
        if late_nodes:
            return True, f"{len(late_nodes)} of {len(honest)} honest nodes lacked the tip 30 s after acceptance; the last took {delay:.0f} s"
        time.sleep(8)
    return False, f"all {len(honest)} honest nodes delivered {MAX_TRIAL_COUNT} tips within 30 s of acceptance"


run_script(run_scenario)
