#!/usr/bin/env python3
"""One of 8 nodes is paused for 7.5 s with retention_age = "4s". --control pauses it for 14 s."""
import signal
import time

from harness import Reader, list_gaps, list_ids, log, require, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(8, retention_age="4s")
    for node in nodes:
        node.start()
    time.sleep(3)
    with open(nodes[0].log_path) as log_file:
        if nodes[0].process.poll() is not None and "retention_age" in log_file.read():
            return False, "the node refuses this retention_age"
    network.wait_until_ready(nodes)
    paused = nodes[-1]
    reader, other_reader = Reader(paused), Reader(nodes[2])
    time.sleep(12)

    paused.process.send_signal(signal.SIGSTOP)
    resume_time = time.monotonic() + (14 if is_control else 7.5)
    code, receipt = nodes[1].submit(b"a tip", 3, channel="feed", public="true")
    nodes[1].process.kill()  # The tip is pending while a neighbor is paused, and a resend would hide the miss.
    time.sleep(max(resume_time - time.monotonic(), 0))
    paused.process.send_signal(signal.SIGCONT)
    require(receipt["id"] in list_ids(other_reader.entries), "a running node did not deliver the tip during the pause")
    log(f"delivered during the pause; the answer was {code}")

    is_covered = wait_until(lambda: receipt["id"] in list_ids(reader.entries) or list_gaps(reader.entries), 60)
    return not is_covered, (f"the paused node's reader has {len(list_ids(reader.entries))} of 1 delivered tips and "
                            f"{len(list_gaps(reader.entries))} gaps; {paused.describe_status()}")


run_script(run_scenario)
