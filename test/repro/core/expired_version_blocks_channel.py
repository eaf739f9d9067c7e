#!/usr/bin/env python3
"""P1, D7: a desk that was away for 18 hours gets no further tip of a channel whose delivered version has expired.

The relays hold part 2 as an orphan while its sender is down for 8 hours. They deliver that first version after
the renewed part 1, but part 3 refers to the renewed part 2. With --control, part 2 does not leave before the outage.
"""
import signal
import time

from clocks import HOUR, compute_offset, restart_with_offset, set_clock_offset, start_with_offset
from harness import BASE_GROUP_ID, decode_payload, list_ids, log, require, run_nft, run_script, wait_until


def drop_cells(sender):
    run_nft("table inet mtu { chain output { type filter hook output priority 0;\n"
            f"meta skgid {BASE_GROUP_ID + sender.index} udp length > 900 meta mark set 7\n}}\n"
            "chain input { type filter hook input priority 0; meta mark 7 drop; }\n}")


def describe_entries(node):
    return [entry.get("gap") or decode_payload(entry).decode() for entry in node.read_entries()]


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    service = network.processes[-1]
    # The retry delay keeps the lost part 1 from being repeated before the outage.
    network.run_command("operator", "set", "retry_delay_ms=20000")
    if b"renewable_messages" in open(network.program, "rb").read():
        network.run_command("operator", "set", "renewable_messages=1")
    nodes = [network.join_desk(True) for _ in range(10)] + [network.join_desk(False) for _ in range(2)]
    network.start_nodes(nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 13 for node in nodes), 60), "the last roster is not in force")
    network.appoint_directories(nodes[4:])
    service.terminate()
    service.wait(60)
    relays, sender, reader = nodes[:10], nodes[10], nodes[11]

    offset = compute_offset(0)
    restart_with_offset(nodes, offset)
    drop_cells(sender)
    tip_ids = [sender.store_broadcast(b"part 1", channel="story")]
    time.sleep(6)
    if not is_control:
        network.heal_partition()
    tip_ids.append(sender.store_broadcast(b"part 2", channel="story"))
    time.sleep(5)
    sender.stop(signal.SIGKILL)
    network.heal_partition()
    time.sleep(8)
    require(not list_ids(relays[0].read_entries()), "part 1 was delivered before the outage")

    # Orphans are only in memory, so two relays run on and take the network time of the restarted ones.
    for node in relays[:2]:
        node.process.send_signal(signal.SIGSTOP)
        set_clock_offset(node, offset + 8 * HOUR)
    restart_with_offset(relays[2:] + [reader], offset + 8 * HOUR)
    for node in relays[:2]:
        node.process.send_signal(signal.SIGCONT)
    time.sleep(10)
    network.wait_until_ready(relays)
    reader.stop()
    restart_with_offset([sender], offset + 8 * HOUR)
    require(wait_until(lambda: sender.get_state(tip_ids[1]) == "accepted", 90), "part 2 was not accepted")
    log("parts 1 and 2 are accepted")

    restart_with_offset(relays + [sender], offset + 26 * HOUR)
    start_with_offset(reader, offset + 26 * HOUR)
    network.wait_until_ready([reader])
    log(f"the reader has returned: {describe_entries(reader)}")
    wait_until(lambda: "checking_channels" not in sender.list_warnings(), 60)
    tip_ids.append(sender.broadcast(b"part 3", channel="story"))
    is_delivered = wait_until(lambda: tip_ids[2] in list_ids(reader.read_entries()), 60)
    relays[3].broadcast(b"single tip")
    log(f"the reader answers a submission with {reader.submit(b'tip of the reader', 0)}")
    return not is_delivered, (f"part 3 is accepted; a relay has {describe_entries(relays[0])}; "
                              f"the reader has {describe_entries(reader)}, {reader.describe_status()}")


run_script(run_scenario)
