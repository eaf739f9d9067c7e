#!/usr/bin/env python3
"""O5: a desk with a fast link is refused as a relay if its host is busy for 9 s during the upload test.

Loopback is limited to 100 Mbit/s. In the control the join is not paused. With --slow the limit is 15 Mbit/s, which must be refused.
"""

import signal
import subprocess
import sys
import time

from harness import run_test, wait_until


def count_sent_bytes():
    with open("/proc/net/dev") as file:
        return next(int(line.split()[1]) for line in file if line.split()[0] == "lo:")


def test(network, is_control):
    is_slow = "--slow" in sys.argv
    subprocess.run(["sh", "-ec", f"ip link set lo mtu 1500; tc qdisc add dev lo root tbf rate {15 if is_slow else 100}mbit burst 100k latency 20ms"], check=True)
    network.initialize()
    network.start_service()
    desk, started_at = network.create_desk("North"), time.monotonic()
    process = network.start_process(desk.log_file, "join", "--config", desk.config_file, "--relay", "yes", network.invite(desk.name))
    wait_until(lambda: count_sent_bytes() > 1 << 20, 20, 0.005)
    if not is_control and not is_slow:
        process.send_signal(signal.SIGSTOP)
        time.sleep(9)
        process.send_signal(signal.SIGCONT)
    exit_code = process.wait(120)
    return exit_code != is_slow, f"join exited with {exit_code} after {time.monotonic() - started_at:.0f} s: {open(desk.log_file).readline().strip()}"


run_test(test)
