#!/usr/bin/env python3
"""One member offers a roster that nobody else has, and never supplies it. Its neighbors refuse tips. --control makes no offer."""
import time

from harness import run_test


def check_readiness(network, is_control):
    network.start_devnet(10)
    if not is_control:
        network.send_mock_command("withhold_roster")
    time.sleep(30)
    ready_count = sum(node.get_status()["ready"] for node in network.nodes)
    failure_count = sum(node.get_status()["counters"]["roster_downloads_failed"] for node in network.nodes)
    code, _ = network.nodes[1].submit_tip("honest tip")
    return ready_count < len(network.nodes) or code != 201, (
        f"after {failure_count} failed downloads, {ready_count} of {len(network.nodes)} desks are ready, and a tip got {code}")


run_test(check_readiness)
