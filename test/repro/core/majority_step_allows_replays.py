#!/usr/bin/env python3
"""P4: 16 of 20 relays restart with clocks that are 100 s behind, and 2 others repeat the cells that they sent in those rounds.

Only those 2 run a changed program. The last 2 keep running, and must drop the repeated cells.
--control has no step, so the repeated cells are late.
"""
import json
import os
import re
import signal
import subprocess
import time
from collections import Counter
from urllib.request import ProxyHandler, Request, build_opener

from clocks import restart_with_offset, start_with_offset
from harness import require, run_script, stop_nodes

STEP_S = 100
REPLAY_CODE = """
type recordedCell struct { dueAt clock.Local; cell wire.AddressedPacket }
var recordedCells []recordedCell
func (relay *Relay) replayCells(now clock.Local) {
    for ; len(recordedCells) > 0 && recordedCells[0].dueAt <= now; recordedCells = recordedCells[1:] {
        relay.Output.SendPacket(recordedCells[0].cell.To, recordedCells[0].cell.Packet)
        if recordedCells[0].cell.To == 16 || recordedCells[0].cell.To == 17 { println("replayed") }
    }
}
"""


def build_colluder(directory):
    """Return the path of a program that sends each cell again after STEP_S."""
    source_path = os.path.join(os.environ["TREECAST_SOURCE"], "internal/core/relay/pacer.go")
    changed_path, overlay_path, program = (os.path.join(directory, name) for name in ("pacer.go", "overlay.json", "colluder"))
    with open(source_path) as source, open(changed_path, "w") as changed, open(overlay_path, "w") as overlay:
        text = re.sub(r"sendDueCells\(.*\{", r"\g<0> relay.replayCells(now);", source.read())
        record = f"; recordedCells = append(recordedCells, recordedCell{{now.Add({STEP_S}e9 - 6e8), cell}})"
        changed.write(re.sub(r"relay.Output.SendPacket\(.*\)", r"\g<0>" + record, text) + REPLAY_CODE)
        json.dump({"Replace": {source_path: changed_path}}, overlay)
    subprocess.run(["go", "build", "-overlay", overlay_path, "-o", program, "./cmd/treecast"], cwd=os.environ["TREECAST_SOURCE"], check=True)
    return program


def count_dropped_cells(nodes):
    requests = [Request(f"http://{node.api_address}/metrics", headers={"Authorization": "Bearer " + node.api_token}) for node in nodes]
    metrics = b"".join(build_opener(ProxyHandler({})).open(request).read() for request in requests).decode()
    counts = Counter()
    for reason, count in re.findall(r"^treecast_cells_dropped_(\w+)_total (\d+)", metrics, re.MULTILINE):
        counts[reason] += int(count)
    return counts


def count_replays(colluders):
    replay_count = 0
    for colluder in colluders:
        with open(colluder.log_path) as log_file:
            replay_count += log_file.read().count("replayed")
    return replay_count


def run_scenario(network, is_control, kills_survivors=False):
    network.generate_devnet(20)
    restarted, survivors, colluders = network.nodes[:16], network.nodes[16:18], network.nodes[18:]
    honest_program, network.program = network.program, build_colluder(network.directory)
    for colluder in colluders:
        start_with_offset(colluder, 3600)
    network.program = honest_program
    restart_with_offset(restarted + survivors, 3600)
    time.sleep(STEP_S + 10)
    if kills_survivors:
        stop_nodes(survivors, signal.SIGKILL)
        restarted += survivors
    restart_with_offset(restarted, 3600 if is_control else 3600 - STEP_S)
    time.sleep(30)
    network.wait_until_ready(network.nodes)
    earlier_replay_count, earlier_drop_counts = count_replays(colluders), count_dropped_cells(survivors)
    time.sleep(20)
    survivors[0].broadcast(b"a tip in a repeated round")
    replay_count, drop_counts = count_replays(colluders) - earlier_replay_count, count_dropped_cells(survivors) - earlier_drop_counts
    summary = f"{replay_count} cells were replayed to {'restarted' if kills_survivors else 'running'} relays, which dropped {dict(drop_counts)}"
    require(replay_count > 100 and (is_control or drop_counts.total() - drop_counts["replay"] < replay_count / 2), summary)
    return drop_counts.total() < 0.9 * replay_count, summary


if __name__ == "__main__":
    run_script(run_scenario)
