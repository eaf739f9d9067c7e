# Fault tests of the checkpoints on real processes

The question was whether the first version of the checkpoints keeps its promises outside the simulator. The tests were written independently of its code.

## Method

A devnet of 8 to 20 unchanged node processes ran in its own network namespace, on a tmpfs unless stated. Faults were signals, nftables rules,
system call errors from strace, copies of the data directory, and HTB for a slow link. Epochs came from the operator's library.
The usual load was about 17 tips a second over HTTP: single tips, anonymous and unlimited channels, and feeds, each with an idempotency key.

A separate checker compared the answers with the nodes' streams. It looked for duplicates, wrong order, an accepted tip that a log lacks without a gap over it,
a gap without a missing tip, a refused tip that was delivered, a tip that failed or stayed pending, and an acceptance over 1 s before most nodes had the tip.
The runs with a slow desk after a peak or with a large backlog read one or three streams, and so lack the last check. Those with a backlog followed one feed tip in 50 to its acceptance.
A *pause* is the longest time without any acceptance. It is 0.7 to 1.1 s without faults.

## Measurements

| Fault | Runs | Pause |
|---|---|---|
| Kill, pause, cut off, roll back or erase the leader, the monitor or a follower of 4 | 15 | At most 1.1 s |
| The same at the leader of 6 | 10 | 0.8 to 1.0 s |
| Kill two of 6, the leader among them | 8, and 4 on a disk | 0.8 to 1.0 s |
| A new epoch while the directories run | 12 | 2.5 to 3.1 s |
| The leader loses one direction, UDP, TCP, the directories or the relays | 6 | 0.6 to 1.1 s |
| The leader loses 20% of its packets; its syncs take 500 ms | 1; 1 | 2.3 s; 2.0 s |
| The leader's disk is full, or its syncs fail or hang | 3 | 5.6 to 6.0 s |
| On a disk of an overloaded host, where acceptance took 7 s without faults: one of 6; two of 6; an epoch | 10; 4; 2 | 0.8 to 2.9 s; 2.6 to 6.7 s; 3.0 and 5.0 s |

With all directories down for 10 minutes, every stored tip was delivered. Times are the median and the maximum.

| Network and backlog | Delivery of single tips, unlimited channels, feeds | Acceptance after the return |
|---|---|---|
| 6 of 20 down, 2,784 tips | 5.6 and 41 s, 16 and 61 s, 12 and 12 s | 4.0 and 10 s |
| 4 of 12 down, 32,666 tips, before fix 2 | 27 and 107 s, 52 and 119 s, 11 and 13 s | 85% still pooled after 60 s; all accepted after about 130 s |
| The same after it, 32,737 tips | 20 and 93 s, 45 and 109 s, 11 and 12 s | Feeds 5.9 and 8.1 s; others 6.2 and 29.7 s |

In these small networks the directories alone are 30% or more of the relays, and nodes warn `fault_bound_exceeded`. That probably explains the slow trees.

| Desk, after a peak of about 150 tips of 4 KB a second | Stores a tip after | It is accepted after |
|---|---|---|
| 2 Mbit/s, online through 90 s of peak, 10,763 tips behind | 0 s | 6.8 s |
| New, without a limit | 5.7 s | 12.0 s |
| New, 2 Mbit/s, before fix 4 (4 runs) | 12.6 to 23.8 s | 18.9 to 30.4 s |
| The same after it (3 runs) | 6.5 s | 13.0 to 13.7 s |
| 1 Mbit/s, online through 110 tips a second, before fix 4 | 33 s | 41 s |

A desk behind a limit on UDP bursts had a tip accepted in 6 s after five outages. The checker found nothing in 14 epoch changes with killed, paused, cut-off or erased directories,
in six random schedules of 3 to 4 minutes (half of them with a history of 60 s), or with mass restarts and erased desks during an outage of the directories.

## Finds

| | Find | Fix |
|---|---|---|
| 1 | An index that was rebuilt after a short history closed the present hour, so every tip failed. The simulated operator had lowered `BarHour`, which hid this | The base's hour stays open. A replay from below the floor can then be listed again |
| 2 | A returning directory refused all but 4,096 successors of the backlog, and no link offered them again | Offers wait for room, unless undeliverable entries fill half of it |
| 3 | A rolled-back sole directory showed as live, and in one of two runs skipped four accepted tips in its own log without a gap | It awaits its neighbors' head, and stops if it commits a checkpoint below that |
| 4 | A new, slow desk stayed about 50 heights behind while it pulled the recent checkpoints of a peak | A node that is far behind gets only the unreplicated ones as heads |
| 5 | With a history of 30 s, 9 of 10 returns had a second gap 10 s after the first. The floor took one tip, and the next gap discarded its downloaded successors | Those are kept. Each desk missed 1,084 to 1,324 tips instead of 1,708 to 1,932 |

## Open

- The second gap entry of find 5 remains, and that channel waits up to 10 s at that desk.
- A leader with a failed disk keeps sending heartbeats, so only the timeout for omitted reports deposes it.
- A sender that is stopped for longer than the history reports its delivered tips as failed (10 and 3 in two runs).
- The inbox's property test failed with `-rapid.checks 15000 -rapid.seed 7`: after an epoch whose base lay below a node's gap, that node delivered a channel out of order. It passes now. A check that every advertised position is served was added, and showed that such a gap was advertised.
- Not tested: round trips above loopback's (the kernel had no netem), colluders, desks that do not relay under load, roster changes, clock steps and power loss.
