#!/usr/bin/env python3
"""A member that does not relay becomes a relay when it joins again from a new directory.

The control joins again from the old directory.
"""

import os
import shutil

from harness import require, run_test


def test(network, is_control):
    network.create()
    desk = network.admit_desk("desk", "no")
    network.wait_until_settled()
    desk.stop()
    if not is_control:
        shutil.rmtree(desk.directory)
    desk.join(network.run_operator("rotate", desk.name).stdout.strip())
    desk.start()
    require(lambda: not os.path.exists(os.path.join(desk.directory, "node.key.pending")), 60, "the new key is in force")
    row = network.list_desks()[desk.name]
    return row["relay"] != "no", f"the member has relay={row['relay']} and the address {row['address']!r}"


run_test(test)
