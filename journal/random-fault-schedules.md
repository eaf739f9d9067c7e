# Random fault schedules

The shipped scenarios have one or two faults each. `treecast-lab fuzz` combines up to six in a network of 8 to 100 peers, at
about 10 schedules a second on 5 cores. Most use trees of 2 to 6 relays, because cover is most of a run's cost. Every bug
in the core needed an absence together with short retention, lost disks or a wrong time.

The failures that are called open or unsolvable below were taken up again in [lost logs](lost-logs.md).

## Bugs in the core

Each has a file in `internal/lab/fuzz/testdata/`. Later changes to the core moved four files off their failing path, which
only reverting each fix showed; three got another seed or duration, and the fourth became `retry-returns-after-retention`.

| File | How it showed | Fix |
|---|---|---|
| `own-message-in-time-gap` | Pending for ever, channel blocked. The network delivered and removed the message while its sender was away, and gossip spreads a message only once | Four more bursts, then failed. A failed message is resent if a successor is blocked |
| `accepted-long-after-retention` | Lost at 12 of 23 peers. It waited 100 s for its predecessor and was accepted on old evidence | Evidence lapses 10 s after retention removes the message |
| `retry-returns-after-retention` | Lost at 1 of 44. A retry returned through nodes that had missed it, and the rest acknowledged what they had removed | A message that returns only after a time gap fails |
| `forged-orphan-after-time-gap` | 9 nodes catching up for ever. Nodes with a time gap answered "removed" for any unknown message, and so delivered forged orphans | A skip also needs a quorum that delivered the successor |
| `predecessor-at-inbound-neighbor` | Nodes never acknowledged. Only the inbound neighbor that announced an orphan had its predecessor | A repair asks that neighbor too |
| `time-gap-among-returning-peers` | 50 messages skipped silently. Neighbors that had been away too ended the catch-up before 4 witnesses had spoken | Wait 10 s after the first witness, and tell neighbors of a new gap |
| `short-time-gap-reported-first` | My first version of that wait ended at the first gap, which can be too short | Always wait the 10 s |
| `network-time-steps-back` | Silent skip. New entries were dated before a returning node's complete moment | No entry is dated before the log's own complete moment |
| `network-time-steps-back-with-new-logs` | The same, where the neighbors had empty disks | A complete moment in the future is not used |
| `liars-claim-a-time-gap` | About 30% liars caused a false time gap, and so failed broadcasts. 40% of a sample of 64 probes was within their reach | Most of the probed relays must agree |
| `minority-time-a-day-ahead` | Reordering. A small partition adopted a wrong time and skipped a predecessor as expired | Only a node with a majority skips on expiry |

The schedules also found that a message that retention had removed before it spread was accepted. A unit test found and
fixed that at the same time.

## Corrections to the checker and the simulator

- **Less than before:** the 30 s were demanded beyond the fault bound too. There the checker now demands only that every
  present peer gets the broadcast or a gap. About 43% of the accepted broadcasts in these schedules are of that kind.
- **Less than before:** catch-up was demanded after nearly all disks had been erased. The erased nodes cannot tell that from
  an outage, and a holder that returns later believes that its log has spread. Such broadcasts count as `erased`, but only
  if the losses reach the bound and no holder was present. This is a limit of the protocol: it has no anti-entropy over
  old history. Letting a neighbor's request reset `SpreadEnd` would give every adversarial neighbor a way to stall acceptance.
- **More than before:** acceptance inside a minority partition, and, with `require_recovery`, a node that stays busy, a needless
  gap and a needless failure. A node that answered busy for ever had passed every check.
- The simulator recorded removed entries as an ordinary time gap, compared a gap's network time with true time, and lost
  the operator's roster file with a disk: three false alarms. It also kept a killed sender's disk if another fault
  restarted it, which hid a mutation.

## Mutations

Each rule was removed in turn, and seeds from 1 ran until the first violation. The seeds are those of the generator at that time.

| Removed rule | First violation |
|---|---|
| Check for duplicates | Seed 1, P2 |
| Send only what is stored | Seed 4, P3 |
| Restore a channel after a failed write | Seed 4, P5 |
| Wait for the predecessor | Seed 5, P3 |
| Count unanswered probes | Seed 7, P1 |
| Record a time gap | Seed 13, P1 |
| Announce unspread entries as history | Seed 130, P1 |
| Accept only with evidence of spread | None in 400; seed 43 once schedules had a power loss after stalled syncs |
| Acknowledge only after the sync | None in 500; seed 50 after that, the simulator's fix and later kills |
| The history margin of 30 s | **None in 400.** Probably all neighbors log a message within a second of each other in networks this small |

## The failures that were left

Seeds are those of `treecast-lab fuzz --print` at commit 6b08590, except 589, 1046, 1319, 2309 and 2916, which are from ccfea04 and shortly before. Each fix has a unit test, and most have a
file in `internal/lab/fuzz/testdata/`.

| Seeds | Failure and cause | Fix |
|---|---|---|
| 8633 | Every running disk was rolled back while the sender was down, and it accepted on its stored `SpreadEnd` | A node that was without a quorum asks about entries 1, 2, 4, ... before `SpreadEnd`, and announces again from the oldest that most lack. That also restores erased messages from one holder. Announcing the whole log at each start was not built: about 8 bytes per entry and link |
| 765 | A paused node resumed on a time that was an hour ahead of the restarted network. When it stepped back, its complete moment was only clamped to the present | A step back of over 10 s resets that moment and replaces the links |
| 8209 | With 88% down, a node adopted a time a day ahead, and regained its majority after 27 answers but the right time only after 39 | Samples from a minority are discarded with the next majority |
| 2462, and three of earlier generators | Only a minority delivered a forger's channel, and retention removed its start. Cumulative acknowledgements never passed it | Neighbors decline the channel on that link. `SpreadEnd` stays exact, and other channels get their evidence from the links. Failing a declined broadcast was not built: colluders could decline a tag at a suspect and watch for the retries |
| 8273, 10963 | One attempt per burst reached the longest retry delay | They pass since the number of prompt bursts follows from the parameters |
| 589, with tokens | Strict neighbors acknowledged what they refused, seconds before the probes told the sender of the flood. Accepted, and never at 7 of 13 peers | A refused request marks the entry as doubtful |
| 1046, with the stricter check below | Liars were most of one half of a partition. Two false gaps there convinced the rest after the heal | The claims must also exceed the fault bound among all probed relays |
| 2309 | The same while 45% were down | The claims need a margin: 42.5% of the probed relays |
| 1319, 2916 | One false gap. In 1319, 2 of a node's 5 other relays lie, and win a sample of 64 by chance. In 2916, 31% lie and another 40% return from an absence | [A sequential test](#false-time-gaps). I had first rejected a higher threshold, because it risked a silent miss |
| **6947, unsolvable** | 7 of 10 peers, with every honest relay, lost their disks within 12 s, after retention had removed a channel's first message. One peer kept the second, and the others miss it without a gap | [None](#the-last-holders-of-an-orphan) |

## False time gaps

The verdict came from the last 64 probe replies, and was read four times a second for as long as a node was catching up. With a third
lying, a window in which half lie is 3 standard deviations out, so a long catch-up found one. Each false gap then made its node an
honest witness for the next. Raising the threshold alone was unsafe, because the node gave up waiting after 10 s.

The decision now has three outcomes: proven, refuted and open. While it is open, the stored complete moment stays put, so a fault
delays the gap and cannot cancel it. Silences count against the proof and not for the refutation.

| Schedule 1319 with the simulator's seeds 1 to 200 | Runs with a false gap |
|---|---|
| The window of 64 | 34 |
| The sequential tests | 0 |

Not built: letting a node whose own check is open abstain from the probes. After a restart of the whole network all would abstain for ever.
A real gap that fewer than about 42% of the relays claim is therefore still refuted by the others.

## The last holders of an orphan

Seed 6947 moved off its failing path, but its schedule fails with 18 of the 79 simulator seeds up to 100 that end below the fault bound. In all 18 the
message is the second of its channel, nobody can serve the first, and at most 3 of the 10 peers hold it.
`one-holder-of-an-orphan` is one. A node with an empty disk gets the same input in two runs:

| Run | The peers that offer the second message and say that the first is removed | Required |
|---|---|---|
| A | Are honest. The others lost their disks, and retention removed the first | The second message, or a gap |
| B | Collude, within the fault bound. Retention has removed nothing. They were leaves of the second message's tree and dropped the first, whose sender is paused and will retry | No gap, and the second only after the first |

In both, all other peers have empty logs, the same keys and the same roster, and the colluders of B can send every byte that the holders of A send.
Delivering the second message breaks P3 in B. A channel gap makes the node reject the first message for good, and a time gap is false. So no rule is right in both,
unless [a relay knows that it has lost its log](#a-gap-after-most-logs-are-lost).

| Way out | Why not |
|---|---|
| Report a gap on a holder's word | Built and removed: it reached only the holder's neighbors, 4 of 7, and is wrong in B |
| Report a gap whenever most logs are new | Wrong at every network's first start, and wherever a holder restores everything |
| Keep the first message while the second is retained | A live channel would never leave the disk |
| Signed acknowledgements as proof of delivery | A colluder has about 6 colluders among its 32 candidates, so a proof needs a large sample of signatures per message |

## The last holders in a flood

In two schedules nearly all disks are erased while a flood goes on. Only peers that were down at that moment keep their logs. Traces at commit 131a70b:

| Seed | Honest holders | Accepted, and missed by the others without a gap | Flood messages that only the holders have |
|---|---|---|---|
| 411180 | 1 of 10 peers | 14, all without a token. Those with a token were restored | Over 2,500 |
| 420950 | 2 of 18 peers | 15 without a token, and their 18 successors, which have tokens and stay orphans | Over 300 |

The holders announce everything, and the reviews list it. But a message without a token needs 3 outbound neighbors, or 3 and 5 votes in these networks.
In 420950, messages of the three flooders got up to 4 votes and were rightly left out. A sender there also stays pending on a successor, which fails as
unconfirmed after about 20 minutes. `internal/lab/fuzz/testdata/one-holder-in-a-flood.toml` is 411180.

A node with an empty disk gets the same input in two runs. In A, the holders are honest and the others lost their disks. In B, the network is new and the
holders are flooders within the fault bound, who signed those messages under throwaway keys. A demands the messages or a gap. In B, taking them lifts the
limit on a flood, and a gap is false. No rule is right in both.

| Way out, judged on paper | Why not |
|---|---|
| Take everything while most logs are new | A flooder can fill every disk after each such loss, and at a network's first start |
| A holder spends its own tokens on what the others lack | It cannot tell the 14 tips from the flood in its log, and has 64 tokens in stock |
| A token on every message | Sending would always depend on the directory. An operator can choose that with `token_threshold_percent = 0` |

Seed 410630 at commit 7ed77a5 looked alike, and was a bug in the outbox. A sender in a minority logged its own message 85 s after the others, who had removed
it by then. It recorded the time gap only after the heal, so the rule for a message that returns after a gap did not apply, and it accepted. The rule now
compares the message's position with the gap's end. At that commit this turns the one false acceptance into a failure. At 131a70b the schedule takes another
path, with its own seed and with seeds 1 to 100, so only a unit test keeps the case. With seeds 1 to 24, 50 s of retention and a drain of 100 s, the rule lowers
the accepted broadcasts from 2,154 to 2,115. A message that returns before the gap's end is still accepted for as long as the sender's own log retains it.

## A gap after most logs are lost

Both arguments assume that a relay cannot tell an erased disk from its first start. It can: `key_file` is outside the data directory, and records when the relay
first saw its key listed. Delivery stays impossible, but a gap does not. In a prototype for the simulator, a node that had run before and had an empty log claimed
a time gap up to its start, until it had stored a complete moment. The existing test on the probes then proves the gap once erased relays and liars exceed the fault bound.

| Run | Without | With the prototype |
|---|---|---|
| `one-holder-of-an-orphan`, simulator seeds 1 to 100 | 17 with a miss and no gap | 0 |
| Fuzz seeds 4785, 411180 and 420950 | 3 with a miss and no gap | 0 |
| Fuzz seeds 520001 to 520600 | No miss without a gap | 42 report a gap although retention removed nothing, and 21 fail a pending broadcast |

Not adopted in that form. A gap makes senders fail their pending broadcasts, and the checker rejects every gap without retention. It needs a kind of gap that
only informs readers, and a checker that allows it after such a loss. It would not cover disks that are rolled back, as in seed 522313: those nodes notice nothing.

## Found by later seeds

| Seed and file | Failure and cause | Fix |
|---|---|---|
| 20130 at 275a6aa, `links-from-a-short-outage` | Accepted, and never at 9 of 22 peers. During a flood, 54% restarted within 3 s, too fast for the probes. The others replaced their dead links with each other. The restarted half had forgotten strict mode and accepted a message without a token, which no link of the strict half corroborated | Poll the lost peers, and sample all links again when most are back. With the simulator's seeds 1 to 120, 8 runs failed before and none after |
| 31054 at 0651e79, `forgers-exceed-the-capacity` | Pending after 20 minutes. Forgers exceeded the capacity of a network without tokens, so the admission probability stayed at a sixteenth of the floor | Bursts start at the floor after 2 minutes |
| 520058 and 522206 at e8c77f7, `fake-history-after-a-restart` | Catching up for ever. One colluding neighbor signed new messages and supplied them as history, which overrode any quorum | That lasts 10 s, and then holds back only the stored progress. With the simulator's seeds 1 to 20, 19 runs failed before and none after. The cost: 5 liars among 8 neighbors can make a node ready early. Against neighbors that are not ready, 26 messages a second still prolong it |
| 521171 at e8c77f7 | Backlogged after 20 minutes. 4 colluding neighbors lagged by 5 s, too little for a stall | A small network rotates every 5 s while its quorum is denied |
| 522750 at e8c77f7, `minority-returns-into-a-flood` | Accepted, and at only 11 of 30 peers. During a long flood, the holders of successive links added up to a quorum | Only simultaneous holders count. **Open:** with 3 or 4 holders, the broadcast gets no burst with a token and stays pending. Such a burst after 30 s makes the schedule pass, but 4 colluding neighbors could cause it |
| 540259 at fea7ef6 | Pending after 20 minutes. Time stepped back across two activations, and the oldest roster was deleted | **Open** |
| 551697 at 8d88d7b | Accepted, and at only 3 of 11 peers. With the simulator's seeds 1 to 60, none fails at 8ccc1b8, 2 at 67808ba and 3 at 8d88d7b | **Open**, see [below](#a-channel-that-only-the-surviving-disks-continue) |

My first version of the polling took any new link for a return. A member whose links the others close then sampled again without end, which a roster test
showed. A return now needs an absence of 1 s, and a link that lasts. Returning to the lost peer instead of sampling again was not built, because a colluder
could then keep its link from ever being the oldest. Storing strict mode would not cover empty disks.

`single-attempt-bursts` still left one broadcast pending after 20 minutes, with 5 of 300 other seeds. It spent its prompt bursts while over half
of the peers were faulty, and the doubling delay then allowed about 7 more. A shorter maximum delay would add exposure for ever, and a reset at each
recovery would do so under repeated outages. Bursts from beyond the bound are now left out of the count while the network is within it, so outages at
most double the prompt bursts. None of the 300 seeds fails.

## A channel that only the surviving disks continue

In seed 551697, 8 of 15 disks are erased within 12 s, after retention has removed the first two messages of a channel. Only the others can deliver the third.
Its sender is blocked, rotates a link every 5 s, and after 38 s has 5 of them as neighbors. Since the schedule never failed before the proof of a majority, in 260 seeds, I suspected that
proof. But the reduced schedule `channel-after-most-disks-are-erased` fails as often without it.

| Disks erased | Failures of 24 seeds at 8ccc1b8 | At 8d88d7b |
|---|---|---|
| 33% at once | 0 | 0 |
| 47% | 1 | 0 |
| 53% | 8 | 5 |
| 60% | 17 | 15 |
| 25%, four times 35 s apart, among 30 peers: `channel-after-gradual-erasure` | | 0 of 12 |

I built a rule by which neighbors abstain if the predecessor lies in their own time gap, so that 2 holders suffice for a skip. The same seeds failed: the erased
nodes have no time gap, because the 40% that claim one cannot be told from liars. It could work together with a gap from `key_file`, as above; that was not tried. Counting
earlier samples' declines at the sender was not built. It lowers the probability only, because 40% of a large network are 5 of the first 8 neighbors in one case of six.

## Repairs that split the neighbors

In seed 411921, 5 of 9 peers lose their disks while a forger's channel goes on and retention removes its start. Each of the five saw 4 neighbors
that had delivered the orphan and 4 that were catching up themselves. A skip needs 5 that delivered, and a decline 5 ready ones that did not. All members
were neighbors, so rotation changed nothing, and the four holders had no quorum of witnesses either.

| Rule for a skip, cumulative | Failures with the simulator's seeds 1 to 24 | File |
|---|---|---|
| 5 have delivered the successor | 14 | |
| Or 4, if all have answered, no other is ready and the node has a majority | 7 | `half-of-the-neighbors-hold-a-channel` |
| Or 5 have delivered the announced orphan | 2 | `successor-behind-neighbors-gaps` |

The last rule covers neighbors that skipped at a later message. They answer "unknown" for this node's oldest orphan, although they deliver the rest of
the channel. Removing either rule makes its file fail. The cost of the second: 4 colluders among 8 neighbors, instead of 5, can cause a channel gap or the
delivery of a forged orphan, but only in an hour of a time gap and while the other 4 are not ready.

In `too-few-ready-peers-for-a-repair`, 3 ready peers hold the channel, and the fourth announces forged orphans that only 3 ready neighbors can deny. A verdict
needs ready neighbors, and readiness needs a verdict. Counting denials of neighbors that are not ready was not built: a wrong decline is a silent miss, and one
silent colluder would still block it. Skipping on fewer holders would let colluders rule out a pending predecessor. So the node declines after 80 s and extends
its time gap. With the simulator's seeds 1 to 200, 18 runs failed before and none after. Colluders can only lengthen a gap that the probes have proven, and
only if 4 of the node's 8 links stay incomplete through two full rotations.

Seed 502379 at 8ccc1b8 showed that a decline can be wrong within the fault bound too. Colluders and peers that returned together were 5 of a returning node's
neighbors, and denied an accepted message whose predecessor lay in its time gap. No link announced it again. The node now repeats that repair.
`channel-denied-to-a-returning-peer` failed with 2 of 100 seeds before and none after. A skip still needs 5 neighbors, as when a colluder announces the orphan again.

**Open:** the repetition depends on the rotation of links, so it can take minutes, and a restart forgets the orphan. In schedule 502379, where 31% deny and 30% return,
failures fell only from 4 to 2 of 100 seeds: one late delivery and one miss without a gap.

## A minority's time

In seed 432967, `restart-adopts-a-time-a-day-ahead`, 7 of 14 peers restarted first, and 3 of them were a day ahead. One right clock followed them by chance and reported
that time, and each peer that returned later met a majority for it.

| Rule | Why |
|---|---|
| A silence counts against a step and against synchronization | Wrong clocks within the fault bound stay within it, however many others are absent |
| Without a majority, the old rule gives a provisional time, which is neither reported nor kept | With the first rule alone, a node with a wrong clock and a roster of mostly retired relays could never link |
| A step goes to the 39th clock of 64, not to the median | In seed 500268, a node was 3 s ahead, so all replies were on one side, and their median was a day behind |

One prober among 100 members, for 2 minutes from its start:

| Members a day ahead, absent | Of 5,000 runs, those that ever trusted that time: before | After |
|---|---|---|
| 20, 10 | 0 | 0 |
| 29, 40 | 3,557 | 0 |
| 35, 0 | 9 | 3 |
| 35, 30 | 4,531 | 8 |

Colluders gain a short delay of a node whose own clock is wrong. With 20% confirming its error and 10% absent, the median of 1,000 starts rose from 2 to 2.5 s, and the maximum from 3 to 4.5 s.
The schedule failed with 40 of 300 simulator seeds before, and with 1 after, in which 4 of the 11 relays are wrong. The generator bounds wrong clocks among all peers, not among relays.

## A roster from the future

In seed 421042, `time-steps-back-before-roster`, all clocks step back an hour and the network restarts, but one sender keeps running with roster 2 in force.
The restarted peers use roster 1, and the sender stayed `roster_stale` for the hour.

| Option | Verdict |
|---|---|
| Send over roster 2 | Not built. It names the sender |
| Return to roster 1 in the running node | Not built. The relay has dropped that generation and its onion key, and the monitor and the links assume that a roster never shrinks |
| The core asks its driver for a restart | Chosen. With the simulator's seeds 1 to 200, 104 runs failed before and none after |

A restart readmits revoked members on the word of network time, as every start does. So it needs a majority and a time that has held for 1,024 samples, which
honest relays would undo within about 64. It does not depend on the outbox, so it marks no sender.

## Review of the checker

| Excuse | Verdict |
|---|---|
| No deadline beyond the fault bound | Kept: P1 says so, and delivery or a gap is still demanded of every peer |
| `erased` if no holder was present in the 30 s after the loss | Narrowed: a holder that returns at any time must restore the broadcast. Kept where no copy can be served |
| Acceptance in a minority, unless it was below the fault bound and the submission came after the cut | Removed: any side under half of the relays, and any broadcast from 5 s after the cut |
| Needless gaps against `lie` | Removed, which found seed 1046 |
| A gap's end is extended by the clock spread | Kept: gaps are in network time, which is no more exact |
| The operator's roster file survives a lost disk | Kept: it is configuration, outside the data directory |
| Retention of at least 45 s, under 30% wrong clocks, no step of all clocks together with retention | Kept: the first two are P1's conditions, and the simulator's retention runs on true time |
| 40 seeds in the quick test, down from 60 | Kept: it costs coverage per run, not strictness |

Spare links do not weaken acceptance. They are dialed without the mark of a majority, so they never count as uniform, and
the counts of a repair exclude them. A regular dial displaces a spare link, so the sample stays uniform.

## Counts

| Command, on 2 to 8 cores | Code | Passed |
|---|---|---|
| `treecast-lab fuzz --first-seed 550001 --count 4000` | Commit 8d88d7b; seed 551697 fails | 3,999 |
| `treecast-lab fuzz --first-seed 540001 --count 2500` | Commit fea7ef6; seed 540259 fails | 2,499 |
| `treecast-lab fuzz --first-seed 530001 --count 4000` | Commit 05ec55f; seed 532019 fails after the loss of most disks | 3,999 |
| `treecast-lab fuzz --first-seed 520001 --count 3000` | Commit e8c77f7; 4 fail under `postpone`, 4 after the loss of most disks, and seed 522750 | 2,991 |
| `treecast-lab fuzz --first-seed 510001 --count 3000` | Commit 19200e9; seed 512080 fails after the loss of most disks | 2,999 |
| `treecast-lab fuzz --first-seed 411501 --count 1000` | With the rules for split repairs | 1,000 |
| `treecast-lab fuzz --first-seed 39001 --count 1000` | Commit e9e5dbf | 1,000 |
| `treecast-lab fuzz --first-seed 34001 --count 2000`, and 1,500 from 37001 | Commit 4293050 | 3,500 |
| `treecast-lab fuzz --first-seed 32001 --count 1000` | Commit f0e22b7 | 1,000 |
| `treecast-lab fuzz --first-seed 30001 --count 1200` | Commit 0651e79; seed 31054 fails | 1,199 |
| `treecast-lab fuzz --first-seed 20001 --count 1500` | Commit 275a6aa; seed 20130 fails | 1,499 |
| `treecast-lab fuzz --first-seed 2001 --count 1500` | With the margin for gap claims; seed 2916 fails | 1,499 |
| `treecast-lab fuzz --first-seed 1 --count 3000` | Commit ccfea04, with the stricter checker; seeds 1319, 2309 and 2916 fail | 2,997 |
| `treecast-lab fuzz --first-seed 1 --count 3000` | Commit fb8c1f8; seeds 765 and 2462 fail | 2,998 |
| `treecast-lab fuzz --first-seed 1 --count 2200` | Before the fix for false gaps, in 185 s | 2,198 |
| `treecast-lab fuzz --first-seed 8001 --count 3500` | Before the last change to the outbox | 3,493 |
| The first 2,200 seeds of the first generator | Before any fix | 2,159 |

About 40,000 schedules ran in all, on successive versions of the core and the generator.

Each of the 43 parser fuzz targets ran for 4 to 6 s. One failed: a log record with another tag in its header decoded.

## With checkpoints

| First seed | Schedules | Failures |
|---|---|---|
| 32000000 | 1,386 | 1: the checker dated a checkpoint too late |
| 32100000 | 658 | 5 from errors in the new checks of invariants 6 and 9, and 3 [needless failures of tips](bugs/late-acceptance-awaits-a-fresh-head.md) |
| 32200000 | 1,141 | 1 more of those, and 3 reports of a missing gap. In one the checker had misdated the gap; the others passed on the next build, and were not analyzed |
| 32300000 | 716 | None |
| 32400000 | 1,699 | 1 tip that stayed pending, 1 error in the stricter invariant 8, and 1 [late acceptance in a minority](bugs/late-acceptance-in-a-minority.md) |

The sweeps from seed 32600000 to 33400000 were stopped for a newer build or for time. No build has passed 10,000 schedules.

| First seed | Commit | Schedules | Failures |
|---|---|---|---|
| 32600000 | 48778a5 | 3,950 | 2 [acceptances after a full disk](bugs/full-disk-delays-acceptance-past-history.md), 2 in a minority, 1 [epoch below the floor](bugs/epoch-below-the-floor.md), and 1 chain that did not resume |
| 33000000 | 2fe676c | 1,012 | 33000164: an epoch below the floor |
| 33100000 | With the fixes of those two bugs | 1,277 | 33100341 and 33100803: acceptances in a minority. 33100373: [a renewal stayed pooled](bugs/renewal-from-a-gap-stays-pooled.md) |
| 33200000 | With a draft of the check of minorities | 2,873 | 33200228: an error in that draft. 33200781: the checker dated a replication by a void checkpoint. 33200389: [a missing channel gap](bugs/abandoned-position-hides-channel-gap.md) |
| 33300000 | 19a214d with those fixes | 4,591 | 33301872: [the floor passed a new replication](bugs/floor-passes-tip-at-replication.md). 33302850: [no issuer](bugs/no-issuer-after-a-replacement.md), which is open |
| 33300000 | The same, with the final check of minorities | The 518 of 10,000 with a partition and a corrupt directory | 33308079: the simulator missed an empty checkpoint |
| 33400000 | ad6ee91 | 2,110 | 33400800: no issuer |
| 34000000 | 11c0abf | 10,000 | 2 [missed verdicts](bugs/missed-verdict-keeps-tip-pooled.md), 1 [split of network time](bugs/late-roster-splits-network-time.md), and 2 [true acceptances that the checker rejected](bugs/late-acceptance-in-a-minority.md#the-senders-own-head-replaces-two-excuses) |
| 43000000 | ff2562f | 1,200 | None |
| 44000000 | 47e11c8 | 10,000 | 3 [early acceptances](bugs/unconfirmed-time-hastens-acceptance.md), and 2 epochs that need an [unsigned](bugs/epoch-after-an-unsigned-height.md) or a [withheld](bugs/epoch-needs-withheld-checkpoint.md) checkpoint |

A profile of 150 schedules showed no cheap way to speed them up. It is flat: the directories' timers take 18%, and no single function over 7.4%.

### Independent review of three changes to the checker

None can pass the acceptance of a tip that most relays lack, because invariant 4 has no excuse. It is skipped only after a fork beyond the fault bound, as before.

| Commit | Verdict |
|---|---|
| 5b699d13, late acceptance in a minority | Looser, and justified: the old check rejected true acceptances, and trusted the directories' own time. Two excuses were too wide, and are narrowed below |
| fbf1f125, earliest replication | The old check was wrong: it took the lowest epoch's checkpoint for the first. The new time is never later, so most relays must have the tip sooner. An acceptance still needs an earlier, valid checkpoint |
| 1d697cce, missed empty checkpoint | No rule changed. The added checkpoints come only from directories, need a quorum's signatures, and are dated when they are seen, so never before they existed. Invariants 1 and 2 now cover them too |

`TestExcusesForAcceptanceInAMinority` has eight records, of which 5b699d13 wrongly passed two:

- A sender decided within a cut, was paused, and reported after the heal. The end of that same cut counted as that of an earlier one. The cut must now end before the decision.
- Most relays got the tip only after its replication and the heal, which dated the decision after the heal. Invariant 4 covers that case, and this check now does too.

One excuse stays wider than its cause. Any fault of one directory between the majority's delivery and the replication excuses that whole interval, even if a quorum was healthy.
Half of the relays must still have had the tip by 3 s after the cut, and a tip that was submitted after the cut is never excused.
5b699d13 also dates only the decisions of senders that were ever cut off, which makes the deadline of a peer with a download budget stricter for the others.
