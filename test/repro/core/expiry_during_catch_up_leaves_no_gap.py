#!/usr/bin/env python3
"""D7: a desk with a 10 Mbit/s downlink returns after a day, and the hour changes while it fetches 2,100 tips.

Settings are default. The script skips hours by a clean restart with a later clock.
--control starts the desk just after the change of the hour instead of 5 s before it.
"""
import subprocess
import time

from clocks import HOUR, compute_offset, restart_with_offset
from harness import BASE_GROUP_ID, list_gaps, list_ids, log, require, run_nft, run_script, send_to_all_channels


def limit_downlink(node, peers, rate):
    """Limit the TCP traffic that node receives on the connections that it opens to peers."""
    for command in ("ip link set lo mtu 1500 gso_max_size 1500", "tc qdisc add dev lo root handle 1: htb",
                    f"tc class add dev lo parent 1: classid 1:2 htb rate {rate}", "tc qdisc add dev lo parent 1:2 pfifo limit 300"):
        subprocess.run(command.split(), check=True)
    ports = ", ".join(str(peer.peer_port) for peer in peers)
    run_nft("table inet downlink { chain output { type filter hook output priority 1;\n"
            f"meta skgid {BASE_GROUP_ID + node.index} tcp dport {{ {ports} }} ct mark set 2\n"
            "ct mark 2 ct direction reply meta priority set 1:2\n}\n}")


def run_scenario(network, is_control):
    nodes = network.generate_devnet(9)
    relays, desk = nodes[:8], nodes[8]
    offset = compute_offset(0)
    expiry_time = (time.time() + offset) // HOUR * HOUR + 25 * HOUR
    restart_with_offset(nodes, offset)
    time.sleep(10)
    desk.stop()
    tip_ids = send_to_all_channels(relays[1:], 300, b"x" * 4000, 120)
    log(f"{len(tip_ids)} tips are accepted")
    time.sleep(5)

    offset = int(expiry_time - 40 - time.time())
    restart_with_offset(relays, offset)
    limit_downlink(desk, relays, "10mbit")
    network.refuse_connections("inbound", relays, [desk])  # as for a desk that does not relay
    delay = expiry_time + (2 if is_control else -5) - offset - time.time()
    require(delay > 0, "the relays were ready too late")
    time.sleep(delay)
    restart_with_offset([desk], offset)
    time.sleep(30)
    entries = desk.read_entries()
    missing_count, gaps = len(tip_ids - set(list_ids(entries))), list_gaps(entries)
    return missing_count > 0 and not gaps, (f"the desk lacks {missing_count} of {len(tip_ids)} accepted tips, with {len(gaps)} gaps; "
                                            f"{desk.describe_status()}")


run_script(run_scenario)
