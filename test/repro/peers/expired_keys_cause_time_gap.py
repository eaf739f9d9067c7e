#!/usr/bin/env python3
"""Two neighbors that announce an invented, expired message give a relay a time gap after a complete catch-up.

With --control, only one of the two announces it.
"""
import os
import shutil
import subprocess
import time

from harness import require_value, run_test, wait_until

MEMBER_COUNT = 9


def check_gaps(network, is_control):
    network.start_devnet(MEMBER_COUNT)
    sender, target, second_liar = network.nodes[1], network.nodes[4], network.nodes[-1]
    code, receipt = sender.submit_tip("honest tip")
    require_value(code == 201, f"the submission got {code}: {receipt}")
    network.stop_node(second_liar)
    second_mock = network.start_process([os.path.join(network.directory, "mock_member"), second_liar.config],
                                        stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    time.sleep(5)
    network.send_mock_command("offer_expired")
    if not is_control:
        print("offer_expired", file=second_mock.stdin, flush=True)
    network.stop_node(target)
    shutil.rmtree(os.path.join(os.path.dirname(target.config), "data"))
    network.start_node(target)
    network.wait_until_ready([target])
    require_value(wait_until(lambda: target.has_delivered(receipt["id"]), 10), "the target lacks the only tip")
    time.sleep(15)
    gaps = [entry["gap"] for entry in target.read_entries() if "gap" in entry]
    return bool(gaps), f"the target has fetched the network's only tip, and has the gaps {gaps}"


run_test(check_gaps)
