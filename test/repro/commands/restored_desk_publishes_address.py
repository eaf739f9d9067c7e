#!/usr/bin/env python3
"""O7: a desk that has stopped relaying gets its address published after its disk is restored.

The restored key is obsolete, so the desk joins again, without --relay. The control keeps the present disk.
"""

import os
import shutil

from harness import log, require, run_test


def rejoin(network, desk, *flags):
    result = desk.join(network.run_operator("rotate", desk.name).stdout.strip(), *flags)
    log(result.stdout)
    desk.start()
    require(lambda: not os.path.exists(os.path.join(desk.directory, "node.key.pending")), 60, "the new key is in force")
    network.wait_until_settled()


def test(network, is_control):
    network.create(relay_count=5)
    desk = network.desks[0]
    copy_directory = os.path.join(network.root, "copy")
    desk.stop()
    shutil.copytree(desk.directory, copy_directory)
    rejoin(network, desk, "--relay", "no")
    row_before = network.list_desks()[desk.name]
    desk.stop()
    if not is_control:
        shutil.rmtree(desk.directory)
        shutil.copytree(copy_directory, desk.directory)
    rejoin(network, desk)
    row_after = network.list_desks()[desk.name]
    return f"127.0.0.1:{desk.port}" in row_after.values(), f"before the join: {row_before}; after it: {row_after}"


run_test(test)
