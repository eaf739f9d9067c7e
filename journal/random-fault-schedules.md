# Random fault schedules

The shipped scenarios have one or two faults each. `treecast-lab fuzz` combines up to six in a network of 8 to 100 peers, at
about 10 schedules a second on 5 cores. Most use trees of 2 to 6 relays, because cover is most of a run's cost. Every bug
in the core needed an absence together with short retention, lost disks or a wrong time.

## Bugs in the core

Each has a file in `internal/fuzz/testdata/`. Later changes to the core moved four files off their failing path, which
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

## Failures that remain

Seeds are those of `treecast-lab fuzz --print`.

| Seeds | Failure | Cause |
|---|---|---|
| 8633 | Accepted, and never at 3 of 10 peers | Every running disk was rolled back while the sender was down. It then accepted on its stored `SpreadEnd`. Beyond the bound, but a false acceptance |
| 765 | Five messages skipped silently at one node | It was paused while all other disks were erased and network time stepped back an hour. It resumed on the old time, so its complete moment did not look like the future |
| 8209 | A needless time gap | With 88% of the peers down, the node adopted a time that was a day ahead |
| 8273, 10963 | Pending after 20 minutes | Both have one attempt per burst, against `flood` and `drop`, and reach the longest retry delay. With a longer drain they are accepted, after 84 and 29 minutes |
| Three of earlier generators | `neighbors_unresponsive` for ever | A forger's channel that a minority delivered, and whose start retention removed before the heal. Acknowledging undeliverable entries would allow false acceptance, and skipping them would let liars cause loss |
| 2462 | `neighbors_unresponsive` at 2 nodes after the faults | Not diagnosed |
| 6947 | One silent miss | 7 of 10 peers lost their disks in turn, which left no quorum to vouch for a skip |

## Counts

| Command, on 5 cores | Code | Passed |
|---|---|---|
| `treecast-lab fuzz --first-seed 1 --count 3000` | Commit fb8c1f8; seeds 765 and 2462 fail | 2,998 |
| `treecast-lab fuzz --first-seed 1 --count 2200` | Before the fix for false gaps, in 185 s | 2,198 |
| `treecast-lab fuzz --first-seed 8001 --count 3500` | Before the last change to the outbox | 3,493 |
| The first 2,200 seeds of the first generator | Before any fix | 2,159 |

18,900 schedules ran in all, on successive versions of the core and the generator.
