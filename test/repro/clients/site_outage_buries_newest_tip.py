#!/usr/bin/env python3
"""After an outage of a site with two desks, the web inbox lists the newest tip below the fetched history.

The two desks keep their link to each other. With --control, the site has one desk. --stop stops and starts the desks instead.
"""

import base64
import concurrent.futures
import os
import re
import subprocess
import sys
import time

import browser
import harness

NODE_COUNT = 10
TIPS_PER_FEED = 600
SITE_GROUP_ID = 64242
# This exceeds the 30 s for which a tip counts as live.
AGE_S = 35


def fill_feed(node):
    for index in range(TIPS_PER_FEED):
        node.submit_payload(b"feed item %d" % index, f"channel=feed&public=true&timeout={'50s' if index == TIPS_PER_FEED - 1 else '0s'}")


def list_peer_ports(nodes):
    sockets = subprocess.run(["ss", "-Hltnp"], capture_output=True, text=True, check=True).stdout
    return ",".join(port for node in nodes for port in re.findall(rf":(\d+) .*pid={node.pid},", sockets) if int(port) != node.port)


def edit_firewall(rule):
    subprocess.run(["iptables", "-w", *rule.split()], check=True)


def move_to_site(desks, others):
    """Restart desks in SITE_GROUP_ID, and mark the connections that the outage cuts."""
    site_ports, cut_ports = list_peer_ports(desks), list_peer_ports(others)
    for protocol in ("tcp", "udp"):
        for negation, ports in (("", cut_ports), ("!", site_ports)):
            edit_firewall(f"-A OUTPUT -p {protocol} -m owner {negation} --gid-owner {SITE_GROUP_ID} -m multiport --dports {ports} -j CONNMARK --set-mark 1")
    group_id = os.getgid()
    for desk in desks:
        desk.stop_process()
        os.setgid(SITE_GROUP_ID)
        desk.start_process()
        os.setgid(group_id)
        desk.wait_until_ready()


def count_rows_above(desk, text):
    """Return the index of text in the order of the page's request, and in the reversed log."""
    path, payloads, cursor = "/v1/messages/search?limit=1000&reorder_until=" + desk.get_status()["end_cursor"], [], ""
    encoded = base64.b64encode(text.encode()).decode()
    while encoded not in payloads:
        page = desk.send_request("GET", path + (cursor and "&until=" + cursor))[1]
        payloads, cursor = payloads + [entry.get("payload") for entry in page["messages"]], page.get("next_cursor")
    return payloads.index(encoded), [entry.get("payload") for entry in reversed(desk.read_entries())].index(encoded)


def run_check(environment):
    nodes = environment.start_devnet(NODE_COUNT)
    desk_count = 1 if environment.is_control else 2
    senders, desks = nodes[:-desk_count], nodes[-desk_count:]
    move_to_site(desks, senders)
    time.sleep(5)
    is_stopped = "--stop" in sys.argv

    def set_outage(is_active):
        if not is_stopped:
            return edit_firewall(f"{'-A' if is_active else '-D'} INPUT -m connmark --mark 1 -j DROP")
        for desk in desks:
            desk.stop_process() if is_active else desk.start_process()

    set_outage(True)
    with concurrent.futures.ThreadPoolExecutor(NODE_COUNT) as pool:
        list(pool.map(fill_feed, senders))
    time.sleep(AGE_S)
    text = "The newest tip."
    senders[1].submit_payload(text.encode(), "channel=latest&public=true&timeout=20s")
    if not is_stopped and any(desk.read_entries() for desk in desks):
        raise harness.SetupError("the site has received tips during its outage")
    set_outage(False)
    tip_count = len(senders) * TIPS_PER_FEED + 1
    harness.wait_until(lambda: all(not desk.get_status()["catching_up"] and len(desk.read_entries()) >= tip_count for desk in desks), 90, "the catch-up", 1)
    chromium, row_indexes = browser.Browser(environment), []
    for desk in desks:
        tab = chromium.open_inbox(desk.config)
        texts = harness.wait_until(lambda: tab.list_texts(".tip-text"), 30, "the list")
        row_indexes.append(texts.index(text) if text in texts else f"{len(texts)} or more")
    counts = [count_rows_above(desk, text) for desk in desks]
    return max(counts)[0] > 100, f"the pages have {row_indexes} rows above the newest tip; its indexes in the list and in the reversed log are {counts}"


if __name__ == "__main__":
    harness.run_script(run_check)
