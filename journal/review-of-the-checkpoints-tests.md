# Review of the tests that checkpoints changed

A fault test may be replaced only by one as strict. This review compares the tests with those of 67a7658, or with their first version, and was not made by their authors.

## Verdicts

| Change | Verdict |
|---|---|
| The minority rule, dated by the chain | Kept, although weaker than before: it needs a fault of the sender or a late signature. A rule by the relays' deliveries was tried and withdrawn, because it missed a sender that reports late |
| Seeds 3081 and 3158 | These acceptances are true, but late. The check stays, and they pass since a [later fix](bugs/late-acceptance-in-a-minority.md) |
| Seed 3164 | All three tips were withheld for their split bits. The check stays, and it is an [open bug](bugs/split-bitmaps-fail-queued-tips.md) |
| P1, dated by the chain below the floor | Weaker than P1's wording. It was removed with a [later fix](bugs/acceptance-after-the-history.md) |
| Forks beyond the fault bound are inconclusive | Tightened. Too many faults in any epoch excused a fork in every epoch; now they excuse only their own |
| `missed-ticks` at twice the rate | Kept. It has more samples under the same assertion |
| `slowest_neighbor` | Kept. The weakness follows heights, and the search must still find it |
| The delayed signature's lower limit | Kept. It shows only that the attack acts (5.97 s against 4.47 s), and the upper limit is unchanged |
| Node tests | Kept, as their mechanisms are replaced. The assertion that old keys are forgotten at all was lost, and is restored in the inbox |
| `forge` | Stricter: no peer may deliver both branches |
| Large-network rules | Kept. The second check that it timed is gone |
| `unprovenloss_test` | Restored: 16 seeds of all three schedules, now with no violation of any kind |
| Different floods at each node, a third admitted | Kept. The test is new, admits 36 of 72, and demands that all of those are accepted |
| The outbox's failure after a gap, 200 rounds for 100 | Kept. Two series of bursts take 167 |
| The deferral in the last hour | The assertion that the tip finally fails was lost, and is restored |
| The directory's table limits, doubled | Restored to 512 entries and 1 MiB. It has 215 and 85 kB |
| The directory's random faults, with slow disks reset before the recovery | Restored. The default seeds pass without the reset; no others were run |
| Stamps that expect 410 | Kept. Nothing is stored in either case, and a case without a restart still expects 409 |
| A closed channel's key stays while its tip is pending | Kept. That already held from 1,000 members on, and is new for smaller networks. The test demands the erasure at the acceptance |
| Lost key files | Kept. The mirror is gone, and the new tests demand one delivery without any key, which was an expected failure |
| I3 only from `IndexStart` on | Tightened. No directory can know a listing below a rebuilt index, and P2 and P3 still check the desks. But the checker believed each checkpoint's own `IndexStart`; it now derives that from the epoch |
| The directory's random faults, with fast disks for the last signatures | Kept, although weaker in one respect: a slow directory need not contribute a signature, which no promise asks for. Every tip must still be replicated within 20 s while the disks are slow |
| An erased desk gets its checkpoints before it accepts | Kept. It still gets no body, which is the test's subject. Acceptance without the checkpoints is now a bug, and has its own test |
| A budgeted desk is late only if present since the chain's decision | Kept, although weaker than P1's wording. The threat model exempts such desks, and the budget's limits name this case. The tip must still be delivered or skipped by the end |
| Budgeted desks leave P1's count | Kept. The skip check covers every such desk instead of 99%, and no channel gap excuses a tip. It would pass a desk that skips everything, which is also all that is promised |
| Budgeted desks leave the gap check of `require_recovery` | Tightened. A time gap excuses a tip in the skip check, and `require_recovery` no longer forbade one. It does again; only their channel gaps are exempt |
| The outbox's bursts and windows for single tips | Kept. They pin a changed policy with exact values, and no case exceeds the limit of 10 trees. "All arrive" allows 9 trees for 4, which that limit's model assumes anyway. No removed case for a higher limit has a mechanism left |
| An unreachable sender is judged at the time of the request | Kept. The interval has the same length, and its earlier time preceded the runner's own sync |
| A revoked majority need not refuse tips | Kept. It cannot tell its state from an outage in which it must take them |
| A forged page behind the inbox's link | A trade-off for released scripts and tunnels, because the link could be removed. It is a known issue again |
| An unlisted cancellation after a rollback | Kept. No program can tell the two runs apart, and the command has not confirmed the cancellation |
| A single directory's fork | A trade-off, because the rejected offline key would close it, and it undoes a confirmed revocation. It is a known issue again |

The deleted tests of gossip, the inbox, the outbox and admission were not compared one by one with their replacements.

## The corrupt directory

`corrupt-directory.toml` had regressed at 1,000 peers, but not at 400 peers with 40 tips a second. Most windows fail there, so successors overtake their predecessors, and the directories discard those orphans.
Their repeats spent the channel's 120 arrivals, which defers it by an hour. An orphan could also use up both repeats before its predecessor arrived, and then fail or stay pending.

Orphans now share their predecessors' windows, a repeat of one lasts until it returns, and the last repeat awaits the predecessor. The three changes were measured only together.

| Seed 1, one run each | Drained after | Channels deferred | p99 to 99% of peers | Senders named |
|---|---|---|---|---|
| 67a7658 | 361 s | Not counted | 151 s | 0.9% (0.5 to 1.5) |
| Before the repair | Not in 1,539 s | 12 by 272 s, in a second run | | |
| After it | Not in 995 s: 8 tips were pending | 1 | 148 s | 0.6% (0.3 to 1.1) |

That channel had no repeat. It spent its arrivals on first transmissions, under a limit that 67a7658 has too.
After the repair, seed 2 drains after 404 s without a violation.

## Random schedules

Of 1820 new schedules, from the seeds 21000001, 21001001 and 21002001 on three successive builds, five failed.

| Seed | Result |
|---|---|
| 21000013 | Fixed. A renewed tip whose listing lay in its sender's gap was pooled only by nodes with the same gap, and stayed pending. It now fails after 2 minutes without a verdict |
| 21000469 | [Passes since](bugs/late-acceptance-in-a-minority.md) |
| 21001017 | [A second position](bugs/rebuilt-index-lists-again.md) |
| 21001089 | [Fixed later](bugs/acceptance-after-the-history.md) |
| 21002458 | [Open](bugs/late-delivery-after-a-step-back.md) |
