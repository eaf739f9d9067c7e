# A failed attempt points at its sender

[Windows](channel-windows.md) have replaced the holds of this entry.

## Problem

Both first hops of an attempt collude 4% of the time. They can then drop it, and they know the sender of every copy that they
dropped. Once the monitor makes nearly every hop succeed, that is the main cause of a failure. So a visible failure narrows the
suspects to 4% of the members, whatever the depth of the tree, and two or three failures name one.

A failure shows in two ways: the message is late for a known time of submission, as in a channel on a timer, or the burst that
colluding leaves see is shorter than usual. The estimators used only the attempts that came through, and missed both.
`missed_attempt` uses them.

## Options

`treecast-lab sim scenarios/channels.toml --peers N --behavior drop-ends`, one run each, seed 1. Named is for channels of 32, with its
95% interval, and the times are from submit to 99% of peers.

| Peers, round | Senders | Named | p50 | p99 | Busy |
|---|---|---|---|---|---|
| 1,000, 1 s | Start at once | 20.2% (16.4 to 24.6) | 6.6 s | 15.2 s | 2.0% |
| 1,000, 1 s | Hold each burst for 0 to 7 rounds, from the fifth broadcast on | 13.9% (10.0 to 18.9) | 11.9 s | 20.4 s | 8.8% |
| 2,000, 1.4 s | Start at once | 16.9% (13.2 to 21.3) | 5.8 s | 17.1 s | 7.1% |
| 2,000, 1.4 s | **Hold, and make the first burst one attempt** | 2.2% (1.1 to 4.2) | 12.7 s | 30.8 s | 1.5% |

The wrong guess was that a hold alone would do. It hides the time of submission, but not the gap in a burst. A single attempt has no
gap, and it also halves the attempts that can be traced. Its failure still shows as a long delay, but the holds before and after it
spread the failed round over up to eight. The single attempt was not measured without the hold.

The first four broadcasts of a channel, one-shot broadcasts and unlimited channels start at once: channels of 4 were named 0.7% of
the time.

## Not built

| Option | Why not |
|---|---|
| Scoring first hops apart in the monitor | Colluders need to drop only when they hold both copies, which is a fifth of their first-layer cells. `drop-first` has nearly that effect, and names 1.9% among 2,000 peers |
| Three root copies | They cut the 4% to 0.8%, but cost half as much traffic again, or three layers |
| A shorter `max_channel_length` | 16 was named 5.2% of the time among 2,000 peers, so it would have to be about 8 |

A sender whose queue is never empty fills every round, and holds then hide less. That was not measured.
