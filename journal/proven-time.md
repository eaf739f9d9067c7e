# Proven time

## Problems

Each has a schedule in `internal/lab/fuzz/testdata/`. Failures are counted over the simulator's seeds.

| Schedule | Failure |
|---|---|
| `restart-with-many-clocks-a-day-ahead` | Failed broadcasts and needless gaps |
| `submission-right-after-a-long-freeze` | A tip with an expired hour was accepted and reached nobody, because neighbors acknowledge what they reject as expired |
| `many-hosts-frozen-together` | The frozen hosts kept a second network time, and accepted tips were lost |
| `time-steps-back-before-both-rosters` | Every node was `roster_stale` for an hour |

## Clocks that are a day ahead

The known failure said that the network adopts the wrong time, so I expected small networks to fail most. With 45% of wrong clocks, 60% of the
runs failed at 40 and at 100 peers, and a trace showed that no node stepped forward. More than half of 24 samples synchronize a clock, which a
wrong one achieves a quarter of the time. For a few seconds such a node took all announcements for expired, and recorded a time gap.

| Failed runs | 11 peers | 40 peers |
|---|---|---|
| Before | 15 of 100 | 18 of 30 |
| Only replies with the node's own time count for the proof of a majority, and readiness needs one such proof | 12 of 100 | 17 of 30 |
| Links that count as evidence need it too | 3 of 100 | 0 of 30 |

The first rule is also what prevents the acceptance after a freeze. It gives colluders nothing, because they could already ignore probes.

With 5 wrong clocks of 11, sampling noise can still carry the network to their time. Sampling without replacement would remove the noise, but
the noise is also what ends an even split, so it was not built. With more than half of the clocks wrong, nothing tells a day's error from a day's outage.

## A step of the wall clock

When the wall clock moves against local time, either a virtual machine has resumed or the wall clock was set.

| Option | Verdict |
|---|---|
| Follow the wall clock | One bad time server would move network time, and expire every message |
| Notice 12 disagreeing replies in a row | Takes about 2 s instead of 6, and is kept for guests whose wall clock stops too. With a quarter of the hosts frozen together, their replies break the run |
| Discard the evidence and survey as at a start | Fixes the stale hour. With half of the hosts frozen for 32 s, 2 of 5 runs still missed deadlines |
| **Also follow the wall clock if a quarter of the replies have its time** | 1 of 20 runs. After a wrong step no honest member has that time, and a node that is misled is no worse off than after a restart |

## Groups that differ by seconds

With a clock spread of 3 s and a fifth absent, a restart could leave two groups 1 to 1.4 s apart for over 200 s, because a step then needs 49 of 64
replies (`two-groups-of-clocks`). Moving 50 ms per batch toward the median merges them: 4 of 60 runs failed before, and none after. Without a limit of 10 s on
the distance, wrong clocks among few answers dragged the time by a minute. Liars that hold the median gain nothing, since lies within 1 s already move it faster.

## Time before both rosters

| Option | Verdict |
|---|---|
| Use the oldest stored roster before its activation | Other nodes may hold an older one, and a tree over pools that nobody else uses names its sender |
| Never start before the last complete moment | A wrong future time would outlast every restart |
| **Never start before the activation of a roster that the log has passed** | The operator's signature bounds it. 10 of 10 runs failed before, and 0 of 20 after |
