#!/bin/bash
# Writes the data of a relay that a released program has run until it was killed, and what that program has read from it.
# Usage: generate.sh TREECAST OUTPUT_DIRECTORY. It needs jq.
set -eu
treecast=$1 output=$2 network=$(mktemp -d)
"$treecast" devnet --data-dir "$network" --nodes 6 >/dev/null 2>&1 &
trap 'kill %1; wait; rm -r "$network"' EXIT
run() { TREECAST_CONFIG=$network/nodes/5/node.toml "$treecast" "$@"; }
get_pids() { jq ".nodes[$1].pid" "$network/devnet.json"; }
sleep 5
run status --wait 1m >/dev/null
for index in 1 2 3; do run send --public --channel story "before the progress $index" >/dev/null; done
sleep 30
for index in 1 2 3; do run send --public --channel story "after the progress $index" >/dev/null; done
mkdir -p "$output"
# Without the other relays, the last tip stays pending.
for index in 0 1 2 3 4; do kill -KILL "$(get_pids $index)"; done
run send --public --channel story --timeout 2s pending >/dev/null || true
run tail --json >"$output/tail.jsonl"
kill -KILL "$(get_pids 5)"
cp -r "$network"/nodes/5/data/{outbox,inbox} "$output"
rm "$output"/inbox/reserve*
