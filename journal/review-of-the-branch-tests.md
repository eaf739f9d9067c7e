# Review of the tests and promises from 2fe676c5 to e344a0b2

The question was whether each changed check is as strict as before. The reviewer wrote none of them. The ports of the Python reproductions were not compared with their originals, and the countersigning code was not reviewed.

| Commit | Change | Verdict |
|---|---|---|
| 3100462d | `TestAcceptanceIsReportedOnlyOnceItIsStored` gets a further checkpoint | Justified: it required an acceptance against a stale head, which was the bug |
| 3100462d | The schedule `missed-tips-after-host-losses` was deleted | **Weaker.** It passes, and is restored |
| beed4659 | The read-error scenario always logs the first tip, and no intermittent failure is tolerated | Stricter, with the same limits. It no longer covers a stop before that tip is logged |
| 7d252281 | An appointment after the rollback | **Weaker since a2a689ec**, whose choice of a branch it bypassed. The scenario passed 3 of 3 runs without it, so it is reverted |
| c1b9a585 | A tip of a losing branch needs a holder that returns within the history | **Only moved out of the promises.** That silent loss is not fixed, and has no test. It needs two faulty directories |
| 4b179a58 | The checker and the simulated operator use epoch IDs | As strict. Simulated IDs are consecutive, so no schedule has two lineages or a wrong operator clock |
| 4b179a58 | The later of two epochs wins instead of the majority's | Follows the design. A minority's epoch now voids accepted tips, and relisting must recover them |
| a2a689ec | Gaps start at the last replicated checkpoint, and an absent peer also gets the void tip | As strict: both assertions are exact |
| aee6d3fb | A simulated submission waits for the start | Mirrors the daemon. One whose node stops counts as busy, although a real client gets no answer |
| 497e256e | The README dropped the hold's end at a second restart | **Fixed only for a pending tip.** [The rest](bugs/short-outage-names-sender.md) is listed again |
| b4088fb5 | A restarted node cancels only after it has caught up | Justified: the earlier answer could be false |
| 19a214d5 | The README dropped the early upgrade | The loss now has a gap, but remains. The threat model still lists it under P1 |
| 905e4518 | The promise check covers all responsive nodes. Two rationing scenarios have a lower `max_broadcast_rate` | Stricter. The scenarios' feeds cannot exceed the default, which they therefore no longer test |
| 24307514, e4b027b4 | New assertions, larger tips, and a wait before an upgrade | Stricter. The wait concerns only the earlier release's log |
| 4a69946c | The split control steals a second key, and the tests of split charges are gone | Justified, with a new test for one key. **The promise is narrower:** a late bitmap is no longer charged where two directories run, or a desk's links are slow |
| 63ff02fb | `proof-signed-after-a-cut` became an expected failure | **Weaker**, and any violation satisfied it. It passes again at e344a0b2, without a fix of that bug, and is a regression again. An open schedule may now have only one violation |
| 63ff02fb | The model's case for audit level 1 leaves out 17% instead of 25%, and the account's test needs level 3 instead of 2 | The latter follows the smaller credit. The former was **weaker**; its earlier case passes, and is restored |
| f56e94e1 | The checker reports groups of latencies | As strict: it selects the same tips |

## A second review, of selected checks

| Commit | Change | Verdict |
|---|---|---|
| 01e6f50e | Invariant 6 permits a delivery below the bar after 10 s | **Too loose, and tightened.** It also excused one while checkpoints arrived. Now the peer or a directory must have had a fault, or the chain a pause, in the last 30 s |
| 01e6f50e | The inbox's test of that delivery | **Tightened.** The package's tests passed without the wait, the stale chain, or the exception for renewals. A new test fails for each. The exception for a full table of gaps still has no test |
| 4a69946c | The count of copies deducts audit probes | Justified: it deducts one cell for three report requests of the same round, and only an audit sends those, three for each probe |
| 4a69946c | A bitmap's delta may have 186 bytes instead of 143 | **Needlessly weaker, and restored.** The deltas have 137 |
| 575048dd | A series under a fake load may have 19 usual trees instead of 10 | **The limit was changed, not met**; that case had been an expected failure. Justified by two single runs with 21 and 30 trees, which named about 2%. The counts are now exact, and raised bursts keep the limit of 10 |
| 575048dd | A tip that follows 9 linked trees gets one tree instead of a window | Justified: the total is the limit of 10. After 20 other tips, the test is stricter |
| b4088fb5 | The cancellation test ticks once after the restart | As strict: both outcomes are still exact, and a new test requires the refusal before the search |
| 5b699d13 | An acceptance in a minority is dated by the relays' deliveries | Justified: it no longer trusts the directories' time, and needs a prompt or hindered sender. It is wider than its commit says, because a directory that stays down also counts. Invariant 4 still checks the majority |
| fbf1f125 | A replication is dated by its earliest checkpoint of any epoch | As strict: that checkpoint must cover the tip, and most relays must hold the tip by that earlier time |
| 1d697cce | The simulator also records a sender's unreplicated checkpoints | Justified: they are signed checkpoints that it had missed, and no rule changes |
| 905e4518 | Two rationing scenarios lower `max_broadcast_rate` | Justified, as above: they need rationing, and one now asserts that it lasts |
| b02a35a9 | The 30 s after an outage apply to single tips and each channel's last | Justified, since a channel's tips are accepted in order. Every other tip must still be accepted, within 3 minutes |
| b02a35a9 | `NeighborsHoldTheExpiredVersion` needs `-long` | **Weaker, and to be tightened.** It left CI after failing in 1 of 4 runs, and the cause is unknown. That failure is beyond the fault bound, but has no entry among the open bugs |
| 1cba38f3 | The test of a budgeted sender requires an unfetched tip of its own instead of a skip | Justified: that is the case which it tests. 6 of 217 tips are unfetched, and all must still return |

## The product

- **Fixed:** a closure overtook a submission that awaited the start, which then opened the channel again (`TestClosureFollowsTheWaitingSubmissionsOfItsChannel`).
- **Fixed:** a listener with a public address on a jumbo interface lifted the segment limit for all peers (`TestListenerAtAPublicAddressKeepsTheSegmentLimitOnAJumboInterface`).
- **Open:** [a forged loss](bugs/previous-directory-forges-loss.md).
- By reading, a fast clock lets an unpublished epoch outrank those that a host without its record signs later. A liar who has it can then bring back its directories until the next appointment.
- The header cipher hashes the ephemeral key as encoded, refuses low orders, and uses constant-time primitives. It erases the ephemeral private key, but not the derived key, so it does not protect against a reader of the memory. The manual promises no such protection.
- `TestUpgrade` passed from af2084a, 5e65a64 and 67a7658, in one run each.
