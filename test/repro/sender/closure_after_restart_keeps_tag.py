#!/usr/bin/env python3
"""E7, A12: closing an exhausted channel after a restart leaves its tag and IDs in the outbox.

Three tips exhaust a channel and are accepted while no client waits. The desk restarts, closes the channel
and stops. --control omits the restart.
"""

from harness import require, run_script, wait_until


def run_scenario(network, is_control):
    network.start()
    sender = network.nodes[3]
    answers = [sender.submit(b"part %d" % number, channel="story", timeout="0s") for number in (1, 2, 3)]
    require(all(code == 202 for code, _ in answers), f"the submissions returned {answers}")
    require(wait_until(lambda: sender.get_status().get("pending_count") == 0, 90), "the tips are pending after 90 s")
    if not is_control:
        sender.stop()
        sender.start()
        sender.wait_until_ready()
    code, closure = sender.close_channel("story")
    require(code == 200 and closure["pending_count"] == 0, f"DELETE returned {code} {closure}")
    require(sender.stop() == 0, "the stop was not clean")
    stored = sender.read_outbox()
    has_tag = bytes.fromhex(answers[0][1]["tag"]) in stored
    id_count = sum(bytes.fromhex(receipt["id"]) in stored for _, receipt in answers)
    return has_tag or id_count > 0, f"after DELETE and a clean stop, has_tag is {has_tag} and the outbox has {id_count} of 3 IDs"


run_script(run_scenario)
