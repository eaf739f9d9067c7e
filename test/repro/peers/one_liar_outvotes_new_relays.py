#!/usr/bin/env python3
"""At the first start of a network, one lying relay of ten gives the other nine a time gap.

With --control, the liar's claims end in the future, as in the unit tests.
"""
import glob
import os
import shutil
import subprocess
import time

from harness import run_test

MEMBER_COUNT = 10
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
    network.mock = network.start_process([mock_program, network.mock_node.config],
                                         stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    network.send_mock_command("repeat_claims", 3_600_000 if is_control else -100)
    for node in network.nodes:
        network.start_node(node)
    network.wait_until_ready(network.nodes)
    time.sleep(OBSERVATION_S)
    gaps = [[entry["gap"] for entry in node.read_entries() if "gap" in entry] for node in network.nodes]
    print("gaps of one relay:", max(gaps, key=len))
    return any(gaps), f"{len(gaps)} relays that have been online since the network's start recorded {list(map(len, gaps))} gaps"


run_test(check_gaps)
