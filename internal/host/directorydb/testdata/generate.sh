#!/bin/bash
# Writes the bbolt database of a directory with a program that still uses one, and the roster, epoch and last checkpoints of its network.
# Usage: generate.sh TREECAST OUTPUT_DIRECTORY. It takes about two minutes. The files here are from d30afc45.
set -eu
treecast=$(realpath "$1")
output=$(realpath "$2")
work=$(mktemp -d)
"$treecast" devnet --data-dir "$work" --nodes 8 --directories 1 >"$work.log" 2>&1 &
devnet=$!
trap 'kill $devnet 2>/dev/null || true; wait; rm -r "$work" "$work.log"' EXIT
until [ -e "$work/devnet.json" ]; do sleep 1; done
mapfile -t configs < <(find "$work" -name node.toml | sort)
for config in "${configs[@]}"; do "$treecast" status --config "$config" --wait 2m >/dev/null; done

# The feeds fill more than one chunk of the index.
senders=()
for config in "${configs[@]}"; do
	(
		for number in $(seq 530); do
			until "$treecast" send --config "$config" --public --channel feed --timeout 100ms "$number" >/dev/null 2>&1 || [ $? = 3 ]; do sleep 1; done
		done
		"$treecast" send --config "$config" --public --channel feed last >/dev/null
		"$treecast" send --config "$config" single >/dev/null 2>&1
	) &
	senders+=($!)
done
wait "${senders[@]}"
kill $devnet
wait $devnet
gzip -9n <"$work/nodes/0/data/directory.db" >"$output/directory.db.gz"
tail -c 16384 "$work"/nodes/0/data/inbox/*.checkpoints >"$output/last-checkpoints.bin"
cp "$work/roster.bin" "$work/first-epoch.bin" "$output"
sed -n "s/^operator_key = '\(.*\)'/\1/p" "${configs[0]}" >"$output/operator-key.txt"
