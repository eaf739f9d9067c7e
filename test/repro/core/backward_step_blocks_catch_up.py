#!/usr/bin/env python3
"""D14, P1: the network restarts with clocks that are 3 hours earlier, and one desk lacks a tip from before that.

--control restarts without the step.
"""
import time

from clocks import HOUR, restart_with_offset, start_with_offset
from harness import list_gaps, list_ids, log, run_script, wait_until


def run_scenario(network, is_control):
    nodes = network.generate_devnet(10)
    relays, desk = nodes[:9], nodes[9]
    restart_with_offset(nodes, 3 * HOUR)
    relays[2].broadcast(b"part 1", channel="story")
    time.sleep(5)
    desk.stop()
    missed_id = relays[1].broadcast(b"accepted while the desk is off")

    offset = 3 * HOUR if is_control else 0
    restart_with_offset(relays, offset)
    start_with_offset(desk, offset)
    successor_id = relays[2].store_broadcast(b"part 2", channel="story")
    relays[3].broadcast(b"a one-shot tip after the restart")
    log("a one-shot tip is accepted after the restart")
    wait_until(lambda: desk.is_ready() and relays[2].get_state(successor_id) != "pending", 90)
    entries, state = desk.read_entries(), relays[2].get_state(successor_id)
    has_tip, gaps = missed_id in list_ids(entries), list_gaps(entries)
    has_bug = not desk.is_ready() or state != "accepted" or not (has_tip or gaps)
    return has_bug, (f"the channel's next tip is {state}; the returning desk: has_tip={has_tip}, {len(gaps)} gaps, "
                     f"a submission gets {desk.submit(b'tip', 0)[0]}, {desk.describe_status()}")


run_script(run_scenario)
