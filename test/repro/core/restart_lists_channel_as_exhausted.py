#!/usr/bin/env python3
"""After a start, GET /v1/channels gives remaining 0 for an open channel, by the limit of the previous roster.

The latest roster raises max_channel_length from 3 to 9, as growth to 1,000 members does. With --control, one more roster follows.
"""
import time

from harness import require, run_script, wait_until


def get_remaining(node):
    code, body = node.send_request("GET", "/v1/channels")
    return body["channels"][0]["remaining"] if code == 200 else None


def run_scenario(network, is_control):
    network.start_operator("--activation-delay", "5s")
    nodes = [network.join_desk(True) for _ in range(9)]
    network.start_nodes(nodes)
    require(wait_until(lambda: all(node.get_status().get("member_count") == 10 for node in nodes), 60), "the last roster is not in force")
    sender = nodes[0]

    def set_parameter(assignment):
        serial = sender.get_status()["roster_serial"]
        network.run_command("operator", "set", assignment)
        require(wait_until(lambda: sender.get_status()["roster_serial"] > serial, 60), f"{assignment} is not in force")

    set_parameter("max_channel_length=9")
    if is_control:
        set_parameter("onion_key_lifetime_s=86000")
    for index in range(3):
        sender.broadcast(b"part %d" % index, channel="story")
    require(get_remaining(sender) == 6, "remaining is not 6 before the restart")
    sender.stop()
    sender.start()
    zero_times, deadline = [], time.monotonic() + 15
    while time.monotonic() < deadline:
        if get_remaining(sender) == 0:
            zero_times.append(time.monotonic())
        time.sleep(0.05)
    sender.broadcast(b"part 3", channel="story")
    duration = zero_times[-1] - zero_times[0] if zero_times else 0
    return bool(zero_times), f"{len(zero_times)} answers in {duration:.1f} s had remaining 0; after a fourth tip it is {get_remaining(sender)}"


run_script(run_scenario)
