#!/bin/bash
# Writes an operator's and a desk's directory with a released program, and what that program reads from them.
# Usage: generate.sh TREECAST OUTPUT_DIRECTORY. It takes about two minutes and uses loopback ports 21410 to 21429.
set -eu
treecast=$(realpath "$1")
mkdir "$2" && cd "$2"
mkdir expected work
export TREECAST_STATE_DIR=operator
declare -A process_ids
trap 'kill $(jobs -p) 2>/dev/null || true' EXIT

run_at() { TREECAST_CONFIG=work/$1/node.toml "$treecast" "${@:2}"; }
start_desk() {
	"$treecast" node --config "work/$1/node.toml" 2>>"work/$1.log" &
	process_ids[$1]=$!
}
stop_process() { kill "${process_ids[$1]}" && wait "${process_ids[$1]}"; }
set_retention() { sed -i '/^retention_age/d' "$1" && echo "retention_age = \"$2\"" >>"$1"; }

"$treecast" operator init --address 127.0.0.1:21410
"$treecast" operator set message_lifetime_hours=12
"$treecast" operator rotate-signing-key
set_retention operator/directory/node.toml 8s
"$treecast" operator serve --activation-delay 3s --canary-interval 0 2>work/operator.log &
process_ids[operator]=$!
sleep 2
port=21420
for name in alpha beta gamma delta; do
	"$treecast" operator invite "$name" --domain "$name.example" | run_at "$name" join --port "$port" --relay yes
	set_retention "work/$name/node.toml" 8s
	start_desk "$name"
	port=$((port + 2))
done
"$treecast" operator invite invited --expires 2160h --no-relay >expected/invitation.txt
"$treecast" operator invite cancelled >expected/cancelled-invitation.txt
"$treecast" operator revoke cancelled
for name in alpha beta gamma delta; do run_at "$name" status --wait 2m >/dev/null; done
sleep 10

# Retention removes these, which leaves a key file.
run_at alpha send --channel story "first"
run_at beta send --channel letters "first letter"
sleep 12
stop_process alpha
# The desk misses this one for good, which gives a time gap and a channel gap.
run_at beta send --channel letters "second letter"
sleep 15
set_retention work/alpha/node.toml 876000h
start_desk alpha
run_at alpha status --wait 2m >/dev/null
run_at beta send --channel letters "third letter"
run_at alpha send --channel story "second"
run_at alpha send --channel bulletin --unlimited "public"
run_at alpha send --channel interview "question"
printf 'binary \x00\xff' | run_at alpha send --idempotency-key accepted-key
# Without a majority, the last tip stays pending.
for name in beta gamma delta operator; do stop_process "$name"; done
run_at alpha send --channel story --timeout 2s --json --idempotency-key pending-key "pending" >expected/pending.json || true
run_at alpha tail --json >expected/tail.jsonl
run_at alpha channel list --json >expected/channels.json
stop_process alpha
"$treecast" operator list --csv >expected/desks.csv
mv work/alpha desk
