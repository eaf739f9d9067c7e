# Lost logs and missing predecessors

## Problem

Five kinds of random fault schedule failed, and four of them missed accepted tips without a gap.
[The earlier analysis](random-fault-schedules.md#the-last-holders-of-an-orphan) called two of them unsolvable, because a node
gets the same input whether a few honest holders or a few colluders speak. That holds only for the input that a node had.
Two parties knew more and did not say so: a node that had lost its log, and the sender of a channel.

## A node that has lost its log

| Option | Result |
|---|---|
| Report a gap after every outage of half of the relays | Judged on paper. It needs no local state and covers snapshots, but gives every reader a false gap at a first start and after each power loss |
| The same, but only if a neighbor offers something that the node cannot take | Judged on paper. It tells nobody when no holder is left |
| A watermark outside the data directory | Chosen. The node claims the lost interval, and the existing test on the probes decides |

The watermark holds an append time and not the complete moment, because the store saves that moment lazily: a killed node
would have looked rolled back. It keeps the lost time too, because a node can stop again before it has caught up.

The checker used to excuse a tip that was erased everywhere. It now demands a gap at every peer, which found these faults:

| Schedule | Cause | Fix |
|---|---|---|
| `rollback-before-time-steps-back` | The stored complete moment was in the future, so the gap test never ran | After a step back, the test starts from what this process has confirmed |
| `returning-peers-deny-a-loss` | The probes had proven the claim, but peers that had been down denied it on the links. The wait for witnesses also ended before the node had any | A node repeats a proven claim until it has decided. The wait starts again until there is a quorum. Simulator seeds 1 to 40 failed 5 times with the first rule alone, and seeds 1 to 24 never with both |
| One with most hosts suspended | The lost entries were dated by a network time that lagged | The lost interval ends at the node's start |

**Not solved.** A snapshot of a whole machine restores the watermark too. And a loss that under about 42% of the relays know of
cannot be told from a lie.

In `most-disks-full-before-a-rollback`, 62% of the disks were full. A sender found 5 neighbors among the others and accepted, and then those others
were rolled back. A relay whose sync has failed now answers no probes, which prevents that acceptance. A timeout on syncs was rejected, because slow
syncs on a loaded host would cost the network its majority. So disks that hang without an error are not covered.

In `time-passes-a-stored-moment`, network time stepped back to 5 s before a node's stored complete moment, and passed it during the gap test. The node now
distrusts that moment until it has confirmed a new one. In `gap-after-network-time-stopped` the nodes were right: 92% of the hosts were suspended for 4 s, network time
lagged by as much from then on, and the simulator converted the end of a gap to true time without that lag.

| Schedule | Cause | Fix |
|---|---|---|
| `restart-during-the-test-for-a-gap` | That distrust ended with the process | An old log whose complete moment is in the future stores 0 instead |
| `few-neighbors-hold-expired-messages` | Expired messages needed 4 witnesses at once, and at most 3 announced them | One suffices. A liar can thus cause a gap only at a node that was away for a message lifetime |
| `predecessor-fails-in-a-long-outage` | A predecessor whose hour had left the index was taken as delivered | A gap, unless it is stated as final and lies in no time gap. A gap in every case would be false for each channel that pauses for two days |

## A sender that retains longer than the network

A sender accepted a broadcast 30 s after the others had removed it, so a peer that had just returned got only a gap. The sender had logged it 54 s late, in a catch-up.
My first fix tested only whether the relays had removed the start of the latest catch-up. Another simulator seed, `sender-retains-longer-than-the-network`, still
failed, because retention also runs late after a restart. The node now derives the removed interval from its last 128 probes. Asking the neighbors about the message would
expose the sender, and their ranges are as old as their links. After a loss of most logs, the same claims can fail a pending broadcast that its sender has restored.

## A predecessor that nobody can supply

A node may skip a predecessor only if it will not be accepted later. Votes cannot show that when 40% hold a channel, because 35%
may lie. The sender knows it, so each message states up to which sequence its channel is final, in five spare bits.

| Option | Result |
|---|---|
| Neighbors with a time gap abstain, and 2 holders suffice | Judged on paper. In the hour after a mass loss, colluders could make nodes skip a pending predecessor |
| Skip on the sender's word alone | Judged on paper. Any member could fill every node's table of channel gaps |
| The sender's word at each attempt instead of at the submission | Judged on paper. It would cover pipelined channels, but marks retries, which expose the sender |
| The sender's word, unless 5 neighbors without a gap deny the predecessor | Chosen |

The exact value would show when the sender accepted the predecessor, which colluding neighbors can delay. So the sender leaves out
what became final within a random 0 to 30 s. The remaining leak was not measured.

A node can now deliver a forged channel that its neighbors decline. That used to stop its `SpreadEnd` until retention removed the entry,
and 64 such channels blocked a link. A decline is now treated like a refusal in strict mode, so neither happens. That removed the
lists of declined tags, the second acknowledged position, the tally for the descendant, the rule for half of the neighbors and the deadlock table.

My first version declined only on the word of ready neighbors, as before. In `forgers-after-most-disks-are-erased` nobody was ready, and the
forged orphans took all repair slots. Any outbound neighbor now counts, since one that delivers the orphan later announces it again.
That was too eager where several neighbors had delivered it: a decline ends the fast rotation of links, which is what finds a quorum.

| Schedule, simulator seeds 1 to 60 | Failures before | After |
|---|---|---|
| `channel-denied-beyond-the-bound` | 2 | 0 |
| `channel-after-most-disks-are-erased` | 15 of 24 seeds, in the earlier analysis | 0 |

**Still open.** Those figures are from before the outbox had a longer queue. Since then `channel-denied-beyond-the-bound` has more messages that
were signed before their predecessor was final, and accepted after retention had removed it. Returning nodes can deliver those late.

| Rule, simulator seeds 1 to 24 | Failures |
|---|---|
| Decline whenever 5 neighbors have not delivered the orphan | 10 |
| The same, and wait 80 s instead of 30 s where 4 have | 11 |
| Only if at most 1 has delivered it, or 5 deny the predecessor. Chosen | 5 |
| The same, and ask again every second | 5 |
| The same, and skip on 4 holders against at most 2 denials, which colluders could exploit after a mass loss | 6 |

No count of votes separates 39% of honest holders from 35% of liars, so whatever speeds up this skip also helps colluders. The sender instead accepts such a message later.
That makes the acceptance truer and the delivery no faster: with the file's own seed, the median time to acceptance rose from 80 s to 111 s.

| Acceptance is delayed by 45 s | Failures |
|---|---|
| Never, after later changes of the outbox | 9 of 24 |
| If the direct predecessor is removed and not stated as final | 7 of 40: the removed one was often an earlier ancestor |
| If the predecessor is not stated as final, and the message is older than the removed entries. Chosen | 3 of 40, and 6 of the 40 seeds after those. In 8 of the 9, some peers still lacked the message when the run ended |

## A minority returns into a flood

A message without a token counted as having preceded strict mode if it had come back while the sender saw none. A sender in a
minority sees none. It then stayed pending on 3 or 4 holders, or even accepted on 5 from its own side.

| Rule, cumulative | Failures of `minority-returns-into-a-flood` |
|---|---|
| Before | 4 of 16 simulator seeds |
| The exemption is set only while the node is ready | 1 of 32, and the file's own seed: the single burst with a token failed unnoticed |
| Such bursts repeat until 5 neighbors hold the message | 2 of 48: the node was ready again before it saw the flood |
| The exemption needs a node that has been ready since the burst | 0 of 64 |

Four colluding neighbors can prolong those bursts, but only for a message that came back without a token when strict mode began.

In `flood-taken-by-two-nodes`, two nodes held flood messages that all others refused. Each recheck found them missing and announced the log
again, the delayed acknowledgements caused a new sample of neighbors, and that caused the next recheck. After its first rewind, a process now
leaves such entries out of the samples.
