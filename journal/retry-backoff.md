# How fast retries slow down

Seven random fault schedules ended with broadcasts pending 20 minutes after the last fault. In six, a trace of the sender showed a broadcast
that had never come back, after 13 to 17 bursts, at the longest retry delay of 5 minutes. The queue, the deferral and the search after a
restart, which were the suspects, had no part in those. The seventh was a full queue (busy-desks.md).

The delay doubled with each burst after the first 4 to 64. That had two faults.

- The count assumed bursts of `max_burst_size`. A window is one attempt, and a node without an estimate of the hop success sends bursts of 2.
  Such senders slowed down after 5 to 7 windows or 10 to 14 trees, where 30 to 42 trees were intended.
- Near the fault bound, most bursts fail. The delay then grows faster than the share of broadcasts that still wait falls. With the default tree
  at the bound, a burst of 6 succeeds with probability 0.11, so 43% of the broadcasts that begin to slow down reach the longest delay.

Now the delay doubles after each series of bursts that would fail with probability 0.01 at the bound, counted by what was sent.

| Schedule | Before: end of the run, still pending | After: end of the run, none pending |
|---|---|---|
| `bursts-lost-in-a-long-suspend` | 1,407 s, 4 | 398 s |
| `windows-among-droppers` | 1,313 s, 24 | 548 s |
| `short-bursts-without-an-estimate` | 1,326 s, 6 | 556 s |
| `windows-of-one-copy` | 1,340 s, 4 | 427 s |

With seeds 1 to 20 of each of these four, 37 of 80 runs failed before, and none fails now.

The cost is more attempts by a broadcast that can never succeed: 94 instead of at most 40 in the 50 minutes of the unit test. The rate at the longest
delay is unchanged. While the network stays as it is, the number of attempts until one succeeds does not depend on the delay, and a channel is
charged for each. The effect on the estimators was not measured.

Two options were not built. Counting attempts but still doubling per full burst leaves the first schedule as it was, because its bursts were full.
A shorter maximum delay adds exposure for ever.

## What else the schedules showed

In two of the six, the directory made the failures likely. With 5 and 7 relays it excluded honest ones that a colluder had framed, kept the
colluders, and measured a hop success of 0.45 and 0.15. At 30 and 100 peers, the framer's schedule had 1.00, and the flooder's 0.5 to 0.7 with a p99 of
at most 11 s. The monitor is unchanged; `honest-relay-framed-among-five` and `honest-relays-excluded-among-seven` keep the cases.

With another seed, the schedule of the full queue failed through the simulator. `kill_sender` kills when a broadcast is accepted, so a queue of them killed one
sender six times, until 821 s, while the drain limit ran from the last planned event. It now runs from the last restart (`kills-during-the-drain`).

A schedule that ran for over four minutes was no livelock. It simulated a deferral of almost an hour among flooders, and passed.

One of about 4,200 further schedules (seed 3004185) still ends with broadcasts pending, for another reason. All clocks step back by an hour at a restart
of the network, amid three roster updates. Four nodes then hold one roster in force and one pending, both an hour ahead, so they cannot return to the one
that the others use. They warn `roster_stale`, and their broadcasts are accepted once the hour has passed. This is not fixed.
