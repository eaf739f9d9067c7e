#!/usr/bin/env python3
"""All desks' logs are at retention_size. Six relays join a network of four while one desk is off. There is no fault.

All relays retain every tip that the desk has missed. --control lets the six join before the first tip.
"""
import concurrent.futures
import sys
import time

sys.dont_write_bytecode = True
from harness import SetupError, require, run_test


def admit_desk(network, name, relay="yes"):
    desk = network.create_desk(name)
    desk.join(network.invite(name), "--relay", relay)
    with open(desk.config_file) as file:
        lines = [line for line in file if not line.startswith("retention_size")]
    with open(desk.config_file, "w") as file:
        file.write("".join(lines) + 'retention_size = "1MiB"\n')
    desk.start()
    return desk


def admit_relays(network, prefix, count):
    return [admit_desk(network, f"{prefix}{index}") for index in range(count)]


def send_feed(desk, tip_count):
    """Returns the IDs of tip_count accepted tips of 4,000 bytes."""
    with concurrent.futures.ThreadPoolExecutor(tip_count) as executor:
        answers = list(executor.map(lambda _: desk.send_tip("x" * 4000, query="&channel=feed&public=true"), range(tip_count)))
    if any(status != 201 for status, _ in answers):
        raise SetupError("a tip of the feed was not accepted")
    return {body["id"] for _, body in answers}


def test_joins(network, is_control):
    network.initialize()
    network.start_service()
    relays = admit_relays(network, "old", 9 if is_control else 3)
    desk = admit_desk(network, "reader", "no")
    network.wait_until_settled()
    for _ in range(3):
        send_feed(relays[0], 100)
    if desk.send_tip("first", query="&channel=story&unlimited=true")[0] != 201:
        raise SetupError("the desk's first tip was not accepted")
    time.sleep(5)
    desk.stop()
    relays += admit_relays(network, "new", 0 if is_control else 6)
    network.wait_until_settled(relays)
    missed_identifiers = send_feed(relays[0], 30)
    time.sleep(20)
    if not all(missed_identifiers <= {entry.get("id") for entry in relay.list_entries()} for relay in relays):
        raise SetupError("a relay lacks a recent tip")
    desk.start()
    require(desk.is_ready, 60, "the desk is ready again")
    status, body = desk.send_tip("second", timeout=0, query="&channel=story")
    entries = desk.list_entries()
    gap_count = sum(entry.get("gap", {}).get("kind") == "time" for entry in entries)
    fetched_count = len(missed_identifiers & {entry.get("id") for entry in entries})
    return gap_count > 0 or status == 409, (
        f"all relays retain the {len(missed_identifiers)} tips that the desk missed, and it has fetched {fetched_count}; "
        f"it shows {gap_count} time gaps, and its channel answers {status} {body.get('error', body.get('state'))}")


run_test(test_joins)
