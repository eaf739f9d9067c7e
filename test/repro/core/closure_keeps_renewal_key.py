#!/usr/bin/env python3
"""E7, A12: with renewable messages, `channel close` reports the channel's key as erased while the outbox still has it.

renewable_messages=1 is the default from 1,000 members on. --control leaves it at 0. One tip of the channel is pending in both.
"""
import subprocess
import time

from harness import BASE_GROUP_ID, require, run_nft, run_script

# The first channel's key follows the magic, the version, the network's ID and the number of channels.
KEY_OFFSET, KEY_SIZE = 8 + 4 + 32 + 4, 32


def run_closure(network, is_control):
    network.start_operator("--activation-delay", "5s")
    network.nodes = [network.join_desk(True) for _ in range(5)] + [network.join_desk(False)]
    network.start_nodes(network.nodes)
    sender = network.nodes[-1]
    if not is_control:
        network.run_command("operator", "set", "renewable_messages=1")
    time.sleep(15)
    sender.broadcast(b"part 1", channel="story")
    key = sender.read_outbox()[KEY_OFFSET:KEY_OFFSET + KEY_SIZE]
    require(any(key), "the outbox has no channel key")
    run_nft("table inet mtu { chain output { type filter hook output priority 0;\n"
            f"meta skgid {BASE_GROUP_ID + sender.index} udp length > 900 meta mark set 7\n}}\n"
            "chain input { type filter hook input priority 0; meta mark 7 drop; }\n}")
    sender.store_broadcast(b"part 2", channel="story")
    result = subprocess.run([network.program, "channel", "close", "--config", sender.config_path, "story"], capture_output=True, text=True)
    require(result.returncode == 0, result.stderr)
    time.sleep(10)
    sender.stop()
    has_key = key in sender.read_outbox()
    return has_key and "the key and the name are erased" in result.stdout, f"channel close printed {result.stdout!r}; the outbox has the key: {has_key}"


run_script(run_closure)
