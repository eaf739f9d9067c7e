# Review of loosened checks

A model that wrote none of these changes judged whether each loosened check, limit or workload can hide a violation of P1 to P5 or a stuck tip.
Everything was measured in the simulator, at 687efe9 and 05a3c9d, with one seed unless stated. "The sample" is the 1,069 random schedules
that ran of seeds 1 to about 570 and 1,001 to 1,500, with 157,192 accepted broadcasts.

## Four excuses let a broken node pass

| Excuse | Broken node that passed | Use in the sample | Rule since 7fb99cd |
|---|---|---|---|
| An excess over the fault bound extends the deadline (074ce6d, 03efdd4). If no peer was present throughout, 0 of 0 peers satisfied it | `deliver-late` with a pause of all peers for 1.1 s: 35 broadcasts over 30 s, no violation | All 651 broadcasts excused as beyond the bound | Peers that were absent only during the excess stand in |
| A sender that lost data owes no answer, even if its rolled-back disk has the tip | One that never answers restored tips: 6 stayed pending | 1,521 tips in 84 schedules | `sim` and `run` poll these tips |
| The drain waits for a deferral on the node's own word (68d11e6) | One that warns falsely, and accepts after 300 s with a limit of 70 s | 7 schedules outlasted their planned limit | Only a tip from an earlier hour, and its successors, get more time |
| Any retention limit disables the checks for failures and gaps | One that fails all 122 tips, with `max_age_s = 5000` | 275 schedules | A failure before `max_age_s` is a violation, unless clocks step |

`internal/lab/defect/excuse_test.go` has a test for each. The narrower rules revealed no product bug: the first three passed the whole sample, and the fourth ran on and passed
its last 500 schedules. They come from this review, and so had no independent review themselves.

## Drain limits

| Change | Verdict | Evidence |
|---|---|---|
| Restart with a chained submission (seed 9006725, a73d417) | Sound: each tip keeps its own limit | The longest wait in that schedule is 522 s of 1,200 s. `never-accept` is caught, with 46 tips |
| Restart after a sender's kill (7ff0e9e) | Sound, for the same reason | `never-accept` is caught, with 47 tips |
| 1,200 s in `flood-churn.toml` | Hides a slow tip, not a stuck one | 5 of 5 seeds pass at 240 s. That is too few to undo it, since 9 of 72 once failed |
| 900 s in `channels.toml` (be5e4a7, c307879) | The same | Read only |
| `allow_pending` in eight scenarios | **Hides stuck tips** | `never-accept` leaves 18 tips pending. It passes with the setting and fails without |

These runs had `require_recovery` and no `allow_pending`:

| Scenario | Peers | Result |
|---|---|---|
| `leaks` | 1,000, its own | No violation |
| `window-channels` | 2,000, its own | 2 tips are pending at its limit of 40 s. With 240 s both are accepted, and the drain takes 45 s |
| `overload`, capacity and rate scaled, limit 1,200 s | 1,000 | No violation; the longest acceptance takes 154 s |
| `chained-channels`, `window-slow` | 100 | No violation |
| `peak`, `partition`, `host-loss`, `turn`, `directory-loss`, `return-at-peak` | 200 | No violation |

The runs of 100 and 200 peers have lower rates and a smaller tree, so they do not show that the full sizes pass. Without `require_recovery`, a build that fails every tip has
no violation. Every scenario but the controls now sets it, and those with `allow_pending` have a limit of 300 s instead.

## Other excuses

| Excuse | Verdict |
|---|---|
| A gap stands for a delivery after an excess | It can hide a late delivery, because the gap's own time is not checked. It applies only beyond the bound |
| An erased tip needs only a gap | Sound by reading: the lost logs and the colluders must reach the bound, and the run is inconclusive |
| An interrupted acceptance is backdated (2c76fcf, 2df8ec7) | Sound. It affects only the rule for minorities. None of the 23 backdated acceptances in the sample needed it |
| A gap's end allows for clock spread and lag (08e5bf6, 68a7d0a) | Sound by reading: the plan's spread and suspensions bound both |
| A sequence may be reused after a disk loss | Wider than needed, because any excess between the two submissions suffices. No accepted broadcast in the sample used it |
| An inconclusive run exits with 0 | It hides a node that is always busy: a build that refuses all 122 submissions has no violation. 20 schedules of the sample accept nothing. Read `verdict`, not the exit code. No random schedule checks P4 |

## Workloads and tests

| Change | Verdict |
|---|---|
| Halved faults in `hosts/main-job.toml` (f5d7ded) | Undone: it was fitted to the limit on refusals. Among 200 peers at a fifth of the rate, the earlier shares refuse 0.8% and the halved ones 0.5%; neither has a violation. The 1,000 real processes were not rerun |
| Acceptance delayed by 45 s (5e075ff) | It moved P1's start and proved no delivery. 05a3c9d removed the timer |
| Slower churn in `slow-channels.toml` (eedb7b4) | It also doubled the peers and shortened the channels, which favors P4. Read only; no document cites a figure from it by name |
| Wider spacing in `hosts/scale-channels.toml` (9d207da), 4 trees per submission in the benchmark (0c94b21) | They ease the load and disable no check. Read only |
| Load starts after the droppers are excluded (c307879, 41a176d) | It hides latency: p99 is 5.7 s in `peak` and 18.1 s in `turn` among 200 peers. The headline figure must state the condition |
| Two positive controls (ffa1789) | Sound: the threshold is unchanged, and `late-acceptance` has 20% colluders again |
| Test timeout of 30 minutes (b782ac9) | Sound: it is no limit of a promise |
| New seeds for regression schedules (bb64df9, 1f82acc) | Sound, because they were chosen to fail. But schedules drift again |

With their own seeds, `kills-during-the-drain`, `submissions-during-the-drain`, `gap-in-network-time`, `gap-after-network-time-stopped` and `successor-behind-neighbors-gaps`
passed with their mechanism disabled. The second needs it with seed 2, but three of its eight relays then collude, which is beyond the bound. All 26 mutations were killed at 05a3c9d; they were not run on later code.

## Changes from an unmerged branch

| Change | Verdict |
|---|---|
| An erased tip needs no gap if too few honest relays lost entries to prove the loss | Rejected. It reports a silent loss as not shown. Its schedule, `too-few-holders-to-prove-a-loss` without the downlink limit, fails at 687efe9 with 8 of 16 seeds: 14 honest peers have neither the tip nor a gap. The faults are beyond the bound. It belongs among the expected failures |
| Excuses for a changed ID or tag | Rejected. They serve drafts that are signed again, and without those can only weaken P2 and P3 |
| Join times in the checker; joins, attacks and downlinks in the generator | Not applicable without those features. The generator's filters also discard schedules in which a roster's last holder stays down |
| A disk loss excuses a pending tip only from its storage on, not its submission | Stricter, and may be ported |
| Missing host records make a run inconclusive; separate latency for senders that were not cut off | They remove no check |

## A later review of five changes

This is also the review of a model that wrote none of them. It tightened no check.

| Change | Verdict |
|---|---|
| A history replaces the wait for probes and its two tests (5ae0cee9, 7221e1c6) | **Weaker.** cb444ef0 restored [the wait](bugs/stale-hour-after-freeze.md) and the tests. The history fails without renewal or without 7221e1c6, but passes without the hold after an outage |
| A new head excuses an acceptance in a minority (ff2562f7) | Looser in one respect, by reading: any new head excuses a late report of a true acceptance. A tip that was submitted in the minority, or that most relays lacked at the cut, gets no such excuse |
| The upgrade test stalls its import with a quota (6ebd8403) | As strict, by reading. It still fails if the import ends before the crash |
| No checkpoint is compared with heads from before a skip (602112fd) | Sound by reading: the newest head is always compared. Its test fails with the earlier code |
| A benchmark searches through the client (7e8b3821) | It expects the same count, but no longer times the command. Read only |

Without the wait, 20 simulated peers each submitted a tip just after a freeze of 60 hours. One reply with the old time makes a tip count as sent, so that it cannot be renewed.

| Frozen peers | Seeds of 8 with a failed tip | If one relay echoes the old time |
|---|---|---|
| 1 | 0 | 4 |
| 2 | 4 | 6 |
| 2, with three layers instead of one | 8 | Not run |

With two frozen peers and one layer, one seed also spread a tip with the old hour, which points to its sender. The checker reported no violation in any of these runs.
The simulator omits the wait, so they were not repeated with it.

## Reviews of the changes after 7aed05ae

Five models that wrote none of these changes reviewed them, by reading unless a run is named.

| Change | Verdict |
|---|---|
| The checker counts confirmations within a minority (f3fc5da5) | **Justified, but looser.** Seed 7320096 fails before it and passes with it. Colluders beyond the cut count even without the tip, so with a minority of 40% and 20% colluders, nearly every tip in flight is excused within 5 s of a head. Invariant 4 is then the only guard. Broken builds were not run again |
| The expected failure of a fork's loss has 130 stalls instead of 66 (3f3744e4) | Sound: the fix narrowed the bug, and 120 stalls are asserted |
| A greedy member repeats its request after 500 ms (996609fb) | Sound: the bound on tokens is the same |
| Browser tests open the inbox's file (7f329921), and amend stored tips (176bf060) | As strict; seven of them were run. The check that no other page can frame the inbox can no longer fail |
| `appoint` expects more running relays (0ec01803) | Stricter on losses. It causes [needless gaps](bugs/new-readers-cause-a-gap.md), which are expected failures. The smaller counts of fe1665c5 are reverted |
| The expected failure of three copies has seed 877 (296f5612) | Stricter: the three earlier seeds are asserted |
| A new fault test ignores the exit code of a cut-off `revoke` (5d0b40e9) | Sound: it still awaits the roster and requires the gap |
| Two new procedures allow for an activation delay of 75 s (073a3c9e) | The wait of 150 s instead of 60 s for a revocation is needed. The exemption of a joining relay from the deadline is **wider than needed,** because it outlasts the activation. That relay must still deliver every tip |
| `OrphansFillEveryBuffer` [offers in batches](bugs/orphans-test-offers-too-slowly.md) | As strict: the count, the limits and the checks are the same |
| The thief's roster in `BreakInThatHasReplacedAllRelays` is pending for 20 s instead of 3 s | Acceptable only with the new expected failure of [the bug that the short delay exposed](bugs/refused-relays-block-break-in-steps.md). It hides that the service can publish a roster after its activation, which is [a lead](open-leads.md#from-the-fault-tests) |
| Three changes of the clocks' tests and mutation | Void. 198179c9 restores the estimator and the mutation of 7aed05ae, and keeps three further tests against liars |
| The fixes 492926c1, 92846ea4 and 876a82af | They loosen no test, and no new loss, wrong answer or exposed sender was found. The last [reopens a bug](bugs/skipped-roster-is-taken-for-stolen.md) for rotations by the previous release |

## Still unchecked

- A needless gap is no violation with a retention limit or after many lost logs, which is 484 schedules of the sample, nor after a suspension that lets messages expire. The last two also excuse failures.
- A tip's limit starts no earlier than the drain, so one that is stuck only during a long workload passes.
