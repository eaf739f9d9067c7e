#!/usr/bin/env python3
"""N9, N10: 45% inbound UDP loss at the directory node must exclude no other relay. In the control, nothing is lost."""

import os
import subprocess
import time

from harness import Desk, log, run_test

RELAY_COUNT = 16


def test(network, is_control):
    network.create(RELAY_COUNT - 1)
    directory = Desk(network, "directory", 7412)  # Its API is at the next port.
    directory.config_file = os.path.join(network.state_directory, "directory", "node.toml")
    if not is_control:
        subprocess.run("iptables -w -A INPUT -p udp --dport 7410 -m statistic --mode random --probability 0.45 -j DROP".split(), check=True)
    directory_sample_count = other_sample_count = 0
    for _ in range(300):
        time.sleep(1)
        status = directory.get_status()
        # The directory node never counts as offline, so is_left_out means that it is excluded.
        excluded_count, is_directory_excluded = round(status["excluded_share"] * RELAY_COUNT), status["is_left_out"]
        directory_sample_count += is_directory_excluded
        if excluded_count > is_directory_excluded:
            other_sample_count += 1
            log(f"{excluded_count} excluded, the directory: {is_directory_excluded}; hop success {status['hop_success']}")
    return other_sample_count > 0, f"of 300 samples, {directory_sample_count} exclude the directory node, and {other_sample_count} another relay"


run_test(test)
