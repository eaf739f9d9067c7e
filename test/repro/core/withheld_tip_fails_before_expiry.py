#!/usr/bin/env python3
"""Among 1,000 members, tips that never left their desks wait through an outage of 8 hours.

Only 12 relays and 48 senders run. Each tip is deferred by up to 7.2 hours of real time, so the script waits for
the first 2, which takes 18 minutes on average. None may fail, and none may show its first hour.
--control has an outage of 1 minute. test/repro/run needs REPRO_TIMEOUT_S=4500.
"""
import glob
import os
import signal
import struct
import time

from clocks import HOUR, compute_offset, restart_with_offset
from harness import list_ids, log, map_in_parallel, require, run_script, stop_nodes, wait_until

MEMBER_COUNT, RELAY_COUNT, SENDER_COUNT = 1000, 12, 48
# All 48 deferrals exceed an hour in 0.08% of the runs. A longer timeout would admit a signed hour of 2 after the return.
TIMEOUT_S = int(os.environ.get("DEFERRAL_TIMEOUT_S", HOUR))


def add_idle_members(network):
    """A desk is admitted only while its node runs, so each runs until the roster has it."""
    while missing_count := MEMBER_COUNT - SENDER_COUNT - 1 - len(network.nodes):
        batch = [network.join_desk(False) for _ in range(min(missing_count, 60))]
        for node in batch:
            node.start()
        require(wait_until(lambda: network.nodes[0].get_status().get("member_count") == len(network.nodes) + 1, 90),
                f"member {len(network.nodes) + 1} was not admitted: " + network.run_command("operator", "status"))
        stop_nodes(batch, signal.SIGKILL)
    log("the roster is complete")


def read_signed_hour(node, payload):
    """Return the hour of the renewable first message with payload in the node's log."""
    for path in glob.glob(os.path.join(node.inbox_directory, "*.segment")):
        with open(path, "rb") as segment:
            data = segment.read()
        if payload in data:
            return struct.unpack_from(">I", data, data.index(payload) - 56)[0] & (1 << 30) - 1
    return None


def store_unsent_tips(network):
    """Return the relays, the clock offset, and (sender, ID, payload) for each unsent tip. The senders are stopped."""
    network.start_operator("--activation-delay", "5s")
    service = network.processes[-1]
    relays = [network.join_desk(True) for _ in range(RELAY_COUNT)]
    network.start_nodes(relays)
    add_idle_members(network)
    senders = [network.join_desk(False) for _ in range(SENDER_COUNT)]
    network.nodes = relays + senders
    network.start_nodes(senders)
    require(wait_until(lambda: all(node.get_status().get("member_count") == MEMBER_COUNT for node in network.nodes), 120),
            "the last roster is not in force: " + network.run_command("operator", "status"))
    network.appoint_directories(relays)
    service.terminate()
    service.wait(60)

    offset = compute_offset(0)
    restart_with_offset(network.nodes, offset)
    time.sleep(5)

    def store_tip(sender):
        payload = f"the tip of desk {sender.index:03}".encode()
        tip_id = sender.store_broadcast(payload)
        sender.stop(signal.SIGKILL)
        return sender, tip_id, payload

    tips = map_in_parallel(store_tip, senders)
    time.sleep(15)
    tips = [tip for tip in tips if tip[1] not in list_ids(relays[0].read_entries())]
    require(len(tips) > SENDER_COUNT // 2, f"only {len(tips)} tips are unsent")
    return relays, offset, tips


def run_outages(network, durations):
    """Store the tips, and restart all nodes after each of the durations, in seconds."""
    relays, offset, tips = store_unsent_tips(network)
    for duration in durations:
        offset += duration
        restart_with_offset(network.nodes, offset)
    return_hour = int(time.time() + offset) // HOUR
    log(f"{len(tips)} tips have waited through the outage")

    accepted, failed = set(), set()

    def record_final_states():
        """Accumulate the states, because a desk erases a receipt 2 minutes after its acceptance."""
        states = {tip: tip[0].get_state(tip[1]) for tip in tips}
        accepted.update(tip for tip in tips if states[tip] == "accepted")
        failed.update(tip for tip in tips if states[tip] == "failed")
        return failed or len(accepted) >= 2

    wait_until(record_final_states, TIMEOUT_S, 10)
    if failed:
        return True, f"{len(failed)} of {len(tips)} unsent tips failed"
    require(accepted, f"no tip was accepted within {TIMEOUT_S} s; the first relay has {len(list_ids(relays[0].read_entries()))} tips")
    counts = {list_ids(relay.read_entries()).count(tip[1]) for relay in relays for tip in accepted}
    hours = {read_signed_hour(relays[0], tip[2]) - return_hour for tip in accepted}
    return counts != {1} or not hours <= {0, 1}, (
        f"{len(accepted)} tips are accepted and none failed; the relays have each ID {counts} times, with hours {hours} after the return")


if __name__ == "__main__":
    run_script(lambda network, is_control: run_outages(network, [60 if is_control else 8 * HOUR]))
