#!/usr/bin/env python3
"""A8, B5: from 1,000 members on, closing the connection just after a complete request cancels its broadcast.

The roster has over 1,000 members, of which 13 run. A client sends whole requests and closes each connection after
50 ms. --control closes each connection after 5 s.
"""

import socket
import time

from harness import map_parallel, publish_roster, require_answer, run_test, wait_until

SUBMISSION_COUNT = 8


def submit_and_disconnect(desk, payload, delay_s):
    header = (f"POST /v1/broadcasts HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {desk.token}\r\n"
              f"Content-Length: {len(payload)}\r\n\r\n")
    with socket.create_connection(("127.0.0.1", desk.port + 1)) as connection:
        connection.sendall(header.encode() + payload)
        time.sleep(delay_s)


def start_briefly(desk):
    """Runs desk once, because the roster lists only desks whose node has run."""
    desk.start()
    wait_until(desk.get_status, 30, f"the status of {desk.name}", 0.05)
    time.sleep(0.3)
    desk.stop()


def is_ready_in_large_network(desk):
    status = desk.get_status()
    return status.get("ready") and status["member_count"] >= 1000


def test_closed_connection(network, is_control):
    network.start_operator()
    relays = network.join_desks(12)
    map_parallel(start_briefly, network.join_desks(1000, is_relay=False), 8)
    for desk in relays:
        desk.start()
    wait_until(lambda: all(map(is_ready_in_large_network, relays)), 90, "a member_count of at least 1000")
    publish_roster(network)
    sender, reader = relays[3], relays[5]
    require_answer(sender.submit_until_answered(b"a first tip", 60), 201)
    payloads = [b"tip %d" % index for index in range(SUBMISSION_COUNT)]
    for payload in payloads:
        submit_and_disconnect(sender, payload, 5 if is_control else 0.05)
        time.sleep(0.63)
    time.sleep(5)
    wait_until(lambda: sender.get_status().get("pending_count") == 0, 120, "pending_count to be 0")
    time.sleep(3)
    delivered_count = sum(entry["payload"] in payloads for entry in reader.list_entries())
    return delivered_count < SUBMISSION_COUNT, f"{delivered_count} of {SUBMISSION_COUNT} tips were delivered, and none is pending"


run_test(test_closed_connection)
