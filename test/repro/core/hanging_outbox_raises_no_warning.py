#!/usr/bin/env python3
"""While the sync of the outbox's nonce file hangs, no submission is answered, and the status is ready without a warning.

That file lies beside key_file, which may be on another volume than data_dir. With --control its sync fails with EIO.
"""
import os

from harness import require, run_script, wait_until

OBSERVATION_SECONDS = 40


def run_scenario(network, is_control):
    nodes = network.generate_devnet(5)
    network.start_nodes(nodes)
    sender = nodes[-1]
    nonce_path = os.path.join(sender.directory, "node.key.nonce")
    require(os.path.exists(nonce_path), f"{nonce_path} is missing")
    sender.start_injection("fsync,fdatasync", "error=EIO" if is_control else "delay_enter=600s", [nonce_path])
    code, _ = sender.submit(b"a tip", 0)
    require(code not in (201, 202), "the fault did not affect the submission")
    nodes[1].broadcast(b"the tip of another desk")
    has_warning = wait_until(sender.list_warnings, OBSERVATION_SECONDS)
    return not has_warning, f"a later submission got {sender.submit(b'a later tip', 0)[0] or 'no answer'}; {sender.describe_status()}"


run_script(run_scenario)
