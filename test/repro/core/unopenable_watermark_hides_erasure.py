#!/usr/bin/env python3
"""A node that may not read its watermark at one start never notices that its log was erased. --control leaves the file readable."""
import os
import shutil

from harness import list_ids, require, run_script, wait_until

WITHOUT_PERMISSION_OVERRIDE = ("setpriv", "--bounding-set=-dac_override,-dac_read_search")


def run_scenario(network, is_control):
    nodes = network.generate_devnet(6)
    node = nodes[-1]
    watermark_path = os.path.join(node.directory, "node.key.watermark")
    network.start_nodes(nodes)
    tip_id = nodes[1].broadcast(b"a tip")

    def has_tip():
        return node.is_ready() and tip_id in list_ids(node.read_entries())

    require(wait_until(has_tip, 30), "the tip was not delivered")
    node.stop()
    shutil.rmtree(node.data_directory)
    if not is_control:
        os.chmod(watermark_path, 0)
    node.start(WITHOUT_PERMISSION_OVERRIDE)
    require(wait_until(lambda: node.process.poll() is not None or has_tip(), 60), "the node has neither exited nor caught up")
    node.stop()
    os.chmod(watermark_path, 0o600)
    network.start_nodes([node])
    with open(node.log_path) as log_file:
        is_noticed = "the inbox was erased" in log_file.read()
    return not is_noticed, f"the node has noticed the erasure: {is_noticed}"


run_script(run_scenario)
