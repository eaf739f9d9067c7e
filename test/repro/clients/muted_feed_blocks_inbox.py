#!/usr/bin/env python3
"""With busy feeds muted, the web inbox shows no new tip until it has downloaded all their entries, 50 per request.

The page is behind a forwarder that adds 150 ms to each request, like an SSH tunnel to a distant server.
With --control, the feeds are not muted.
"""

import concurrent.futures
import time

import browser
import harness

FEED_COUNT = 6
TIPS_PER_FEED = 2800
ROUND_TRIP_S = 0.15
MAX_DISPLAY_DELAY_S = 30
TEXT = "The vote is on Friday."


def fill_feed(node):
    for index in range(TIPS_PER_FEED):
        timeout = "50s" if index == TIPS_PER_FEED - 1 else "0s"
        receipt = node.submit_payload(b"feed item %d" % index, f"channel=feed&public=true&timeout={timeout}")
    return receipt["tag"]


def delay_response(connection, _data):
    """Delay only the first bytes of each response, so that the bandwidth is not limited."""
    if connection.last_request:
        connection.last_request = b""
        time.sleep(ROUND_TRIP_S)
    return True


def run_check(environment):
    nodes = environment.start_devnet(FEED_COUNT)
    sender, reader = nodes[1], nodes[2]
    with concurrent.futures.ThreadPoolExecutor(FEED_COUNT) as pool:
        tags = list(pool.map(fill_feed, nodes))
        list(pool.map(lambda node: node.submit_payload(b"latest item", "channel=feed&public=true&timeout=50s"), nodes))
    proxy = harness.Proxy(reader.port, delay_response)
    tab = browser.Browser(environment).open_inbox(reader.write_config(environment.get_path("tunnel.toml"), api_address=proxy.address))
    harness.wait_until(lambda: tab.list_texts("#show-older"), 30, "the first page")
    if not environment.is_control:
        for tag in tags:
            tab.click_element(f'[data-tag="{tag}"] [data-action=mute]')
            time.sleep(1.5)
        if tab.list_texts("#mute-count") != [str(FEED_COUNT)]:
            raise harness.SetupError(f"the page has not muted {FEED_COUNT} feeds")
    tab.send_command("Input.dispatchMouseEvent", type="mouseMoved", x=0, y=0)
    tab.send_command("Page.reload")
    time.sleep(3)
    harness.wait_until(lambda: tab.list_texts("#health.is-ready"), 30, "the page to connect")
    sender.submit_payload(TEXT.encode())
    start_time = time.monotonic()
    harness.wait_until(lambda: TEXT in tab.list_texts(".tip-text"), 300, "the new tip in the page")
    delay_s = time.monotonic() - start_time
    return delay_s > MAX_DISPLAY_DELAY_S, (
        f"with {FEED_COUNT * TIPS_PER_FEED} feed entries in the log, the page showed a new tip {delay_s:.0f} s after its acceptance")


harness.run_script(run_check)
