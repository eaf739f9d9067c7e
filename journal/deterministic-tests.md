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

Reading found more that had not failed yet: two tests took unreserved random ports, three copied a node's files before its SIGSTOP had taken effect, and the browser's profile was removed while its child processes could write.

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
| The search for a key, above | 389 s to 34 s on busy cores |
| Subtests of a serial test are a barrier, so the kept schedules and the controls waited for the slowest of each table in turn | Those tests are now parallel. Not measured on 32 cores |
| Linting, cross-compiling and the release's build preceded the tests | They run beside them under `SCHED_IDLE`. Not measured |
| Garbage collection took about a fifth of the simulations' CPU time | A ballast of 32 MiB per core |
