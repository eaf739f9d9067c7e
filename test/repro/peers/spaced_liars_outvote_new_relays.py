#!/usr/bin/env python3
"""At the first start of a network, three evenly spaced liars of ten give the other seven a time gap.

With --control, the liars' claims end in the future, as in the unit tests.
"""
import glob
import os
import shutil
import subprocess
import time

from harness import run_test

MEMBER_COUNT = 10
LIAR_INDEXES = (2, 5, 9)  # at most a third of any prefix of the roster
OBSERVATION_S = 60


def check_gaps(network, is_control):
    mock_program = network.build_mock()
    devnet = network.run_devnet_command(MEMBER_COUNT)  # only generates the keys, roster and configurations
    devnet.terminate()
    devnet.wait()
    for node in network.nodes + [network.mock_node]:
        node_directory = os.path.dirname(node.config)
        shutil.rmtree(os.path.join(node_directory, "data"))
        for path in glob.glob(node_directory + "/*watermark*") + glob.glob(node_directory + "/*nonce*"):
            os.remove(path)
    for liar in network.nodes + [network.mock_node]:
        if liar.index in LIAR_INDEXES:
            mock = network.start_process([mock_program, liar.config], stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
            print("repeat_claims", 3_600_000 if is_control else -100, file=mock.stdin, flush=True)
    network.nodes = [node for node in network.nodes if node.index not in LIAR_INDEXES]
    for node in network.nodes:
        network.start_node(node)
    network.wait_until_ready(network.nodes)
    time.sleep(OBSERVATION_S)
    gaps = [[entry["gap"] for entry in node.read_entries() if "gap" in entry] for node in network.nodes]
    print("gaps of one relay:", max(gaps, key=len))
    return any(gaps), f"{len(gaps)} relays that have been online since the network's start recorded {list(map(len, gaps))} gaps"


run_test(check_gaps)
