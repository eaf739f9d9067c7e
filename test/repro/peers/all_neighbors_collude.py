#!/usr/bin/env python3
"""All 8 neighbors of a desk that does not relay acknowledge its tip without taking it.

A firewall rule fixes that sample until the submission is answered. The tip is public, so it has no leaves.
With --control, one of the 8 is honest.
"""
import os
import subprocess
import time

from harness import require_value, run_test, wait_until

# The ports of the directory and of the first desk.
SAMPLE_RULE = """table inet sample { chain output { type filter hook output priority 0;
tcp dport { 7410, 7500 } tcp flags syn reject with tcp reset
}
}
"""


def check_spread(network, is_control):
    network.wait_for_mock_links = lambda: None  # the sender need not dial the mock yet
    network.start_operator_network(["yes", "no"] + ["yes"] * 8)
    reader, sender, *colluders = network.nodes
    network.stop_node(sender)
    for colluder in colluders[is_control:]:
        network.stop_node(colluder)
        network.start_process([os.path.join(network.directory, "mock_member"), colluder.config],
                              stdin=subprocess.PIPE, stdout=subprocess.DEVNULL)
    subprocess.run(["nft", "-f", "-"], input=SAMPLE_RULE, text=True, check=True)
    time.sleep(5)
    network.start_node(sender)
    network.wait_until_ready([sender])
    require_value(wait_until(lambda: sender.get_status()["outbound_link_count"] >= 8, 30), "the sender lacks links")
    code, receipt = sender.submit_tip("tip", parameters="&channel=feed&public=true")
    require_value(code in (201, 202), f"the submission got {code}: {receipt}")
    subprocess.run(["nft", "flush", "ruleset"], check=True)
    if not wait_until(lambda: sender.call_api("/v1/broadcasts/" + receipt["id"])[1].get("state") == "accepted", 120):
        return True, "the tip was pending 120 s after the sender could reach honest relays"
    accepted_time = time.monotonic()
    wait_until(lambda: reader.has_delivered(receipt["id"]), 40)
    delay = time.monotonic() - accepted_time
    return delay > 30, f"an honest relay lacked the tip for {delay:.0f} s after its acceptance"


run_test(check_spread)
