#!/usr/bin/env python3
"""A 201 that is answered during a clean stop must be erased from the outbox.

Each sync of the outbox takes 1 s. SIGTERM arrives while the acceptance is being written.
--control sends SIGTERM after the 201, with the same slow disk.
"""

import os
from concurrent.futures import ThreadPoolExecutor

from harness import require, run_script, wait_until


def run_scenario(network, is_control):
    network.start()
    sender = network.nodes[3]
    sender.start_injection("fdatasync", "delay_enter=1000000", [sender.outbox_path + ".tmp"])
    with ThreadPoolExecutor(1) as pool:
        answer = pool.submit(sender.submit, b"a sensitive tip")
        require(wait_until(lambda: sender.get_status().get("pending_count") == 1, 10), "the tip is not pending")
        require(wait_until(lambda: b"a sensitive tip" in sender.read_outbox(), 10, 0.05), "the tip is not stored")
        require(wait_until(lambda: os.path.exists(sender.outbox_path + ".tmp"), 60, 0.05), "the acceptance is not being written")
        if is_control:
            answer.result()
        exit_status = sender.stop()
        code, receipt = answer.result()
    require(code in (201, 202), f"the submission returned {code} {receipt}")
    is_exposed = bytes.fromhex(receipt["id"]) in sender.read_outbox()
    return code == 201 and is_exposed, (
        f"answer {code}; exit status {exit_status}; the stopped node's outbox {'holds' if is_exposed else 'lacks'} the tip's ID")


run_script(run_scenario)
