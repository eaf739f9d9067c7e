#!/usr/bin/env python3
"""One page of a key file of the present hour is unreadable, and the file is then deleted. --control has no bad page."""
import glob
import os

from bad_page_fuse import install_bad_page
from clocks import compute_offset, restart_with_offset, start_with_offset
from harness import Reader, list_gaps, list_ids, log, map_in_parallel, require, run_script, wait_until

FIRST_BLOCK_OFFSET = 8192


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6, history="15s")
    node, offset = nodes[-1], compute_offset(2400)
    node.set_config(retention_age="15s")
    restart_with_offset(nodes, offset)
    reader = Reader(node)
    map_in_parallel(lambda index: nodes[1].broadcast(b"old %d" % index, channel="feed", public="true"), range(20))
    require(wait_until(lambda: len(list_ids(reader.entries)) == 20, 30), "the tips were not delivered")
    require(wait_until(lambda: not list_ids(node.read_entries()), 60), "retention did not remove the tips")
    node.stop()
    key_path = max(glob.glob(os.path.join(node.inbox_directory, "*.keys")))
    install_bad_page(network, key_path, 1 << 30 if is_control else FIRST_BLOCK_OFFSET)
    start_with_offset(node, offset)
    require(wait_until(node.get_status, 40), "the node did not start")
    ids = set(map_in_parallel(lambda index: nodes[index].broadcast(b"new %d" % index), range(1, 5)))

    def count_delivered():
        return len(ids & set(list_ids(reader.entries)))

    wait_until(lambda: count_delivered() == len(ids), 50)
    count_before = count_delivered()
    log(f"{count_before} delivered; {node.describe_status()}")
    if os.path.lexists(key_path):
        os.remove(key_path)
    wait_until(lambda: count_delivered() == len(ids), 45)
    with open(node.log_path) as log_file:
        lines = log_file.readlines()
    log(f"{len(lines)} log lines; {[line for line in lines if 'a key file' in line][:1]}")
    return count_delivered() < len(ids), (
        f"of {len(ids)} accepted new tips, {count_before} were delivered before the key file's deletion and {count_delivered()} after; "
        f"{len(list_gaps(reader.entries))} gaps; {node.describe_status()}")


run_script(run_scenario)
