# A minority reports an acceptance long after the cut

Found by the random fault schedules 3081, 3158 and 21000469.

A checkpoint that rests on a poll from before a cut can be signed or passed on within the minority later. Its senders then accept over 5 s after the cut.
In all three schedules, most relays had those tips before the cut, and none is lost. They pass since a late sender [needs a current head](late-acceptance-awaits-a-fresh-head.md), and are regressions.

**The rest is no bug.** The limit of 5 s dates from the time when a sender asked its own side, so that a later acceptance could be false. An acceptance now reports a signed proof that most relays have the tip, which a later cut does not undo.
P1 does not count the minority's peers, and those fetch the tip after the heal. No limit on the report is possible either: a desk whose checkpoints take 10 s cannot tell that it was cut off 6 s ago.
The promise is that a minority accepts only what most relays have, which is the checker's invariant 4. The checker keeps its limit of 5 s, because runs of real processes do not record the chain.

**That limit rejected true acceptances.** In schedules 32401692, 32601132 and 32603688, the proof was from before the cut, and full disks or stops kept the directories from signing it until long after.
In 33100341, a sender went from one minority straight into another, and learned there what the chain had decided a minute earlier.

| Option | Verdict |
|---|---|
| A sender without a majority waits | It failed a delivered tip in schedule 32200231, and the test of a majority can lag by half a minute |
| Date every acceptance by the relays' deliveries | It missed a sender that reports late |
| Date it by the checkpoint's own time | It missed directories that seal anew after their fault, and trusted their claim |
| Subtract the delay of a faulty directory, or of the sender's earlier cut | It missed a fifth of the tips of the late sender below |
| Do so only if the sender then accepts promptly | Chosen. A directory's delay starts when the tip is listed and most relays have it |

Two broken builds ran 40 schedules that cut off the directories and also stop one or fill disks:

| Broken build | Schedules and tips reported before | After |
|---|---|---|
| The poll needs an eighth of the relays | 5 and 17 | 5 and 17 |
| A sender accepts 8 s late, without a current head | 10 and 34 | 10 and 34 |

The regressions are `late-acceptance-in-a-minority` and `acceptance-in-a-second-minority`.

**One more case was the node's.** In schedule 33100803, an acceptance waited for a stalled burst, and then happened 5.1 s after a cut, because a head counted for 6 s from its arrival. It now counts for 4.5 s.
The test is `TestAcceptanceThatHasAwaitedABurstNeedsARecentHead`.

## The sender's own head replaces two excuses

Two more schedules failed, and traces show that their acceptances were true. Times are in seconds.

| Schedule | At most relays | Replicated | Cut | Accepted | Why so late |
|---|---|---|---|---|---|
| 34005488 | 5.2 | 6.3 | 8.7 | 13.9 | The sender had restarted, and got its first head from the minority after 13 s |
| 34008735, two tips | 65.2 and 71.5 | 89.3 | 124.1 | 177.7 | The sender's disk was full until 176.4. A quorum of directories in the minority then signed new heads |

The excuses for a faulty directory and for an earlier cut both guessed when the sender could have learned of the replication. The simulator now records when a sender in a minority gets a new head.
An acceptance passes if it follows one within 5 s, and most relays had the tip before the cut. The old excuse allowed 3 s more for that. The excuse for the sender's own fault is unchanged.

Two broken builds ran the first 20 schedules from seed 42000000 that have under 40 nodes and cut off directories for at least 10 s:

| Broken build | Schedules and tips reported before | After |
|---|---|---|
| The defect `skip-poll`, whose replications are false. Invariant 4 reports it | 3 and 31 | 3 and 31 |
| A sender reports true acceptances 10 s late | 3 and 12 | 2 and 10 |

So the rule is looser about a true acceptance that is reported late while heads still arrive. The regressions are `acceptance-after-an-outbound-cut` and `acceptance-among-cut-off-directories`.

## A minority can complete a proof

Schedule 7320096 reported three acceptances 5.03 s after a cut, and they were true too. Five of 11 relays had the tips in a partition, which healed at 83.9 s.
A tenth of a second later, the four directories were cut off. Two of the five had answered their polls in between, and three were directories. The fourth directory got the tips from those at 84.6 s, and was the sixth holder.

The checker demanded that most relays have a tip before the cut. It now also counts those that get it within the minority. A tip that was submitted there is still never excused.
`TestMinorityMayCompleteAProofWithConfirmationsFromBeforeTheCut` has the boundary.
