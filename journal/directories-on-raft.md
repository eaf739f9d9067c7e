# Directories on raft

## Problem

Raft trusts its peers, but one directory may be corrupt or rolled back. The design relied on even quorums and on computing each checkpoint from the log.
That leaves out everything that reaches a directory beside the log. Unless stated otherwise, figures are from the package's tests, in simulated time.

## What the design had wrong or left out

| The design | What goes wrong | Now |
|---|---|---|
| Raft's snapshots | A corrupt leader sends all followers one forged state, and they sign any time or replicated height | The header has a hash of the state, and a snapshot carries its signed checkpoint. One that is not newer is refused |
| "Signs after syncing" the bodies | Raft need not sync its commit index. After a crash, a corrupt leader replaces the entry and the height is signed twice | The commit index is synced too, at the cost of a second sync per checkpoint |
| Verify the transferred index against its hash | Records that are written before the check can overwrite good ones | The transfer runs backwards, so each chunk is verified first |
| Stop if a heartbeat's commit index exceeds the log | One forged heartbeat would stop every directory for good | The follower raises the term, and catches up under the next leader |
| Tick only the leader | With CheckQuorum, a follower's lease then never ends, and it grants no vote until it has campaigned itself | A timer calls ForgetLeader after 350 ms |
| An epoch continues from its base | A halted base needs a proof first, and relays reported no height until the epoch's first checkpoint | Relays report the base's height |
| Meter and liveness by the chain's time | That time never falls. After all clocks step back, any load is a flood and no directory times out | Both use the sum of the clock's forward steps |
| Credit for an outage | The time before a network's first checkpoint earned credit for 262,144 verdicts | The meter starts at the base's time, or at the first checkpoint |
| Always the sequential proof | It takes about 200 probes at 70%, and far more near 50%, however few relays exist | Up to 256 relays are counted exactly |

## The leader's uplink

"Bodies go through raft" costs the leader five copies: 33 Mbit/s at 200 tips of 4 KiB a second. With uplinks of 20 to 50 Mbit/s, the chain fell behind at the network's default capacity.
Followers nearly always have the bodies by gossip, so a loaded leader sends fingerprints. These are the simulator's times from submission to acceptance (p50, p99), for 30 s of that load and a fanout of 2.

| Option | 200 peers, seed 1 | Seed 2 | Seed 3 | 800 peers, all at 20 Mbit/s |
|---|---|---|---|---|
| Whole bodies | 22.8 s, 34.9 s | 20.5 s, 28.4 s | 11.8 s, 18.5 s | Not run |
| Fingerprints at once | 5.2 s, 7.1 s | 5.0 s, 6.6 s | 5.3 s, 6.8 s | 6.1 s, 7.7 s |
| **Fingerprints after 500 ms** | 5.3 s, 7.1 s | 5.1 s, 6.6 s | 5.3 s, 6.9 s | 5.9 s, 7.2 s |

The delay costs 0.1 s in the small network. We kept it for its gain where gossip is slower and the uplink thinner, which rests on one run.

## Options that lost, on paper

- **Every directory proposes at once.** The leader would receive each body up to five more times. With followers waiting 1 s, none was forwarded in the normal case.
- **Parameters from two matching reports.** A liar and one directory with an old roster could set them. A quorum costs nothing, because the chain needs one anyway.
- **Interpolating the floor over an earlier epoch.** Without sizes and times it would drop tips early. Reading them from old checkpoints would make an epoch's start depend on every one of those.
  The chosen bound costs up to one more history of disk.
- **Raft's protobuf encoding.** It can express another sender, local messages and changes of the voters, each of which would need a check.

## Our own errors

- A directory that rebuilt the index discarded it at every start until its first snapshot. When all restarted, each waited for the others' copy.
- A resumed follower answered dozens of heartbeats at once, and raft repeated a batch for each. That exceeded 1 MiB in flight in 3 of 300 random schedules. One answer per 50 ms counts now.
- A backlog of 120,000 tips of 4 KiB took 98 s. We blamed the wait for the inbox's stored progress, but requesting that early gave only 84 s. The rest is the window of 640 KiB per round trip.

## Checks of the tests

We removed nine safety checks, one at a time. The tests missed three: the age of a snapshot, the conditions of compaction, and signing below the head. Each has a test now, which fails without it.

## Time to replication

`go test -v -bench . ./internal/core/directory` measures the directories in simulated time, with round trips of 30 to
160 ms, syncs of 10 ms, gossip of 300 ms and 70% of 1,000 relays confirming. A tip is declared replicated about 1.1 s
after it arrives, or 1.4 s under load.
