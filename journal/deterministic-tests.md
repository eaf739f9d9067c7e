# Tests that fail by chance

**The problem.** Two runs of `.ci/run` in a row failed, each in one test that usually passes. The first guess was that test rosters had random keys. That was wrong: they had always been derived from constants.

## Causes

| Test | Rate | Cause | Fix |
|---|---|---|---|
| `TestAbsentTwinIsAvoidedOnlyOnRequest` | 6 of 60 | Its two cases were in a map and shared a generator. Go reverses a map of two entries in one run of eight. Pools last 256 rounds, so its 2,000 rounds had 8 sets of pairs | A generator per case, and 8,000 epochs. The bound is unchanged, and is six standard errors |
| `TestBacklogThatExceedsTheDiskIsCommittedInParts` | 4 of 400 | The order of two goroutines decided whether one more entry fit on the full disk a second later. That rightly restarts its segment's retention | The disk settles first: 0 of 1,000 |
| `TestPortMappingSurvivesFaults` | Once, on 4 busy cores | A node renewed its mapping as the test ended, which killed the mock router's command | The mock ignores that, and its handlers end before its namespace |
| `TestInboxNamesTheCancellationThatEndedAChannel` | Once, on 4 busy cores | It pressed the first Cancel button, which was a filler tip's if the outbox's panel appeared first | Four tests name their own tip's button |
| `TestRotationErasesOldKeysLosesNoTipAndRepairsRelays` | Once, on 4 busy cores | It derived a public key from every 32 bytes of a relay's files, which took 6 minutes on busy cores | It compares those bytes with the private key: 34 s in all |
| `TestDeskKeepsItsDownloadBudgetAndReportsWhatItSkips` | Once, on 4 busy cores | Its submissions were serial. On a slow host they stayed within the budget, so nothing was skipped. [An earlier failure](test-command.md) had been blamed on saturation alone | They no longer wait for each other |
| `TestDesksWithoutUDPReadOverTCP` | Once, on 4 busy cores | A desk without UDP lacked a majority for a moment, and refused a public tip as busy. Why it did is not traced | The test repeats the submission |
| `TestFloodEvictsNoAmendmentOfAShownTip` | Once, with the race detector on 4 busy cores | One retention needs over 10 s of CPU time there, and had a minute | It has 5 minutes. Whole tests of real processes have 6 instead of 3, because two took up to 204 s |
| `TestInboxCancelsACorrectionAndThenItsTip` | Once, with the delays below on 4 busy cores | Its tip stays queued for only about 100 s, and the steps probably took longer | None |

Reading found more that had not failed yet: two tests took unreserved random ports, three copied a node's files before its SIGSTOP had taken effect, and the browser's profile was removed while its child processes could write.

Most of these came from running `test` with 16 to 18 tests at once on 4 cores. Random delays of up to 2 s between the browser's steps and 0.6 s in its requests found no further race in two runs.
`test/faults` passed in one run on 4 cores, and the quick tests of the host's packages in 40.

One run of `.ci/run` on 32 cores that other work saturated too failed four fault scenarios. In two, nodes warned of busy hosts, which they now answer with refusals.
`TestDeskThatIsNewOrUsuallyOffNeedsConsent` now awaits another answer, and the scenarios run with 12 nodes per core instead of 20. `FourRelaysServe76Desks` and `OrphansFillEveryBuffer` are not traced.
`ConnectionClosedAmong1000Members` never reads its answers, so one such refusal fails it. That is the probable cause, and it remains possible on a saturated host.

## Tests that pass only for some keys

These give the same result in every run of a commit, but a change of the code can act like another seed. The quick tests of the core and the formats ran with 23 values of `TREECAST_TEST_SEED`. Literal seeds in tests and scenarios do not follow it.

| Test | Failed | Outcome |
|---|---|---|
| `TestOnsetOfCongestionLeavesOnlyDroppersExcluded` | 8 | Its precondition depended on the pools. It now awaits it: 0 of 60 |
| `TestBackfillUsesItsRateAndNoMore` | 9 | Fixed timeouts dominated its short gap, which is now three times as long: 0 of 30 |
| `TestStripesDeliverEachMessageOnceWithoutRequests`, `TestSubscriptionsAndPushesAreBounded` | 2 and 1 | Unchanged. Each observes one node, which presumably lacks the required child or parent in some layouts |
| `TestEstimatorCorrectsAnHourDespiteLiarsAtTheFaultBound` | 1 | Unchanged. It asserts for every draw what 35% of liars leave only probable. Five times the sample failed 3 of 40, by a short loss of synchronization |

## Options for the order of maps

| Option | Result |
|---|---|
| Repeat each test | An order that occurs in one run of eight and fails in one of five needs hundreds of runs of a suite of 9,000 CPU-seconds |
| Fix the order in the runtime with an overlay, in CI | Not built. The README's command would still fail, and the product's own dependence on the order would be hidden |
| Replace every table in a map by a slice | Of over 350, most share no state |
| **List the loops over maps that use a variable from outside, with `go/types`** | Chosen. Of 138 such loops, 31 shared a fixture or a generator, and now use `seedtest.IterateMap`. In the simulated code, only the order of a relay's stored headers could affect a run, and is now sorted |

## The time of CI

| Change | CPU or wall time |
|---|---|
| Two tests of the relay ran the idle rounds of many epochs until a duty began | 100 s to 2 s |
| **The operator's service** estimated two leak limits at each poll of its registry, if any parameter was set | The longest test: 140 s to under 14 s |
| The search index's 8 seeds ran serially, which took 328 s with the race detector on busy cores | Now parallel |
| The search for a key, above | 389 s to 34 s on busy cores |
| Subtests of a serial test are a barrier, so the kept schedules and the controls waited for the slowest of each table in turn | Those tests are now parallel. Not measured on 32 cores |
| Linting, cross-compiling and the release's build preceded the tests | They run beside them under `SCHED_IDLE`. Not measured |
| Garbage collection took about a fifth of the simulations' CPU time | A ballast of 32 MiB per core |
