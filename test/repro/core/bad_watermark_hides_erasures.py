#!/usr/bin/env python3
"""After a bad sector in its watermark, a node does not notice that its log is erased. --control has no bad sector."""
import os
import shutil

from bad_page_fuse import install_bad_page
from harness import list_ids, require, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    node = nodes[-1]
    if not is_control:
        install_bad_page(network, os.path.join(node.directory, "node.key.watermark"), 0)
    network.start_nodes(nodes)
    tip_id = nodes[1].broadcast(b"a tip")
    require(wait_until(lambda: tip_id in list_ids(node.read_entries()), 30), "the tip was not delivered")
    node.stop()
    shutil.rmtree(node.data_directory)
    network.start_nodes([node])
    with open(node.log_path) as log_file:
        is_noticed = "the inbox was erased" in log_file.read()
    return not is_noticed, f"the node has noticed the erasure: {is_noticed}"


run_script(run_scenario)
