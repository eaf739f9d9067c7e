#!/usr/bin/env python3
"""Opening one key file fails with EIO, as for an inode in a bad sector. --control injects no error."""
import glob
import os

from harness import list_ids, require, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(5, history="5s")
    node = nodes[-1]
    node.set_config(retention_age="5s")
    network.start_nodes(nodes)
    nodes[1].broadcast(b"tip", channel="feed", public="true")
    pattern = os.path.join(node.inbox_directory, "*.keys")
    require(wait_until(lambda: glob.glob(pattern) and not list_ids(node.read_entries()), 60), "the node wrote no key file")
    node.stop()
    injection = [] if is_control else ["-e", "inject=openat:error=EIO"]
    node.start(["strace", "-f", "--seccomp-bpf", "-o", os.devnull, "-e", "trace=openat", *injection, "-P" + glob.glob(pattern)[0]])
    wait_until(lambda: node.process.poll() is not None or node.is_ready(), 60)
    with open(node.log_path) as log_file:
        return not node.is_ready(), f"exit code {node.process.poll()}; {log_file.readlines()[-1].strip()}"


run_script(run_scenario)
