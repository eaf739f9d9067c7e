# Most kept fault schedules no longer tested their fix

**Found by** an independent review, which named five. We then tried 88 of the 108.

**Symptom.** With its mechanism disabled, only a third of those failed with its own seed.

**Cause.** A schedule fixes the faults and not the nodes' random choices, so any change of the core gives it another path. Many had failed with a few seeds in a hundred.
Later mechanisms, such as the comparison of logs, also repair what an earlier one prevents.

**Fix.** `tools/mutate -schedules` demands that 42 schedules fail under a mutation. 14 of them got a new seed for that, and passed with it on the real code.
Some mutations disable more than the original fix, such as every time gap. Drift goes on: two small changes of the core moved three schedules within minutes.
So the check is not part of CI, where it would fail for unrelated changes.

**What remains.** These 46 passed under their mutation with every seed that we tried, which was 1 to 84 of them. They stay as ordinary cases.

| Mutation | Schedules |
|---|---|
| `gap-clock-spread`, `gap-time-lag`, `previous-order`, `report-delay`, `failing-lookups`, `repeated-rewind`. Each got a deterministic test that fails under it | `gap-in-network-time`, `gap-after-network-time-stopped`, `order-overtakes-a-probe`, both `acceptance-reported-*`, `acceptance-while-reads-fail`, `retention-ends-the-vetoes`, `flood-taken-by-two-nodes` |
| `resend-priority`, `unrefuted-claim`, `expiry-gaps`, `roster-restart`, `wall-clock-step`, `short-freeze`, `minority-time`, `outage-polling`, `declined-offers`, `flood-doubt`. A unit test fails under each | `resends-take-every-tree`, `lost-logs-block-the-gap-vote`, `few-neighbors-hold-expired-messages`, `time-steps-back-before-roster`, `many-hosts-frozen-together`, `wall-clock-confirmed-late`, `most-hosts-frozen-briefly`, `minority-time-a-day-ahead`, `restart-adopts-a-time-a-day-ahead`, `survivors-a-day-ahead`, `links-from-a-short-outage`, `predecessor-at-inbound-neighbor`, `forgers-after-most-disks-are-erased`, `forged-orphan-after-time-gap`, three `channel-denied-*`, `channel-of-the-surviving-disks` |
| `claim-proof`, `time-gaps`, `watermark`, `majority-proof`, `time-proof`, `backward-step`, `retry-series`. A unit test fails under each but `backward-step`, under which 7 other schedules do | `liars-among-few-answers`, `retention-of-idle-logs`, `two-holders-in-a-flood`, `returning-peers-deny-a-loss`, `large-minority`, `submission-right-after-a-long-freeze`, `network-time-steps-back`, `time-passes-a-moment-from-before-a-step`, `honest-relay-framed-among-five`, `honest-relays-excluded-among-seven`, `single-attempt-bursts`, `bursts-lost-in-a-long-suspend`, both `windows-*` |
| `own-removal`, `network-removal`, `starvation-timeout`, `failing-sync`. A unit test fails under each | `accepted-long-after-retention`, `retry-returns-after-retention`, both `sender-*`, `forgers-exceed-the-capacity`, `most-disks-full-before-a-rollback` |

All 27 of those mutations were run again at commit 4d81d95 or later, and none survived.

At commit 7c4aec3, a test failed under 61 of all 62 mutations. `exclusion-reset` timed out on a loaded machine, but its schedule failed under `-schedules`.
Later, the schedules of `time-proof`, `chained-drain`, `extended-drain` and `retry-series` had drifted again. Among the seeds from 4 on, the first that failed under each mutation was 4, 6, 10 and 12.
The last schedule took 33 instead, because the real code needs nearly its whole drain limit with 12. All ten then failed under their mutation, and passed without it.
The next change of the core made seed 33 fail on the real code, by [an open bug](droppers-delay-tips-without-a-monitor.md). That seed is now an open schedule.
The kept one has its first seed again, which passes under the mutation, so only a unit test guards `retry-series`.

The other 20 schedules were not run under a mutation. The fixes of four now have one, `queue-rounds`, `unused-roster` or `renewal`, which a unit test catches.
Nine, the `schedule-*` files, name no fix, and seven have no mutation of their own.

**Test.** `TestScheduleThatPassesUnderItsMutationHasDrifted`.
