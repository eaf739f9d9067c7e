# One harness for real processes

**Problem.** `test/repro` had about 270 Python files and ten harnesses, and CI ran almost none of them, so they guarded no fix. Commit aadf143 has all of them.

**Choice.** `internal/testutil/networktest` runs each schedule of `test/faults` in namespaces of its own, and checks the whole record of its clients, where a script checked one symptom.
`lab/runner` and `lab/checker` did not fit: they need a scenario's plan in advance, and these schedules react to what they see. The harness shares `devnet` with them.

**Differences from the scripts.**

- There is no `--control`, and the ports were not run against the unfixed code, which has no directories. A table test shows that the checker finds each kind of violation.
- Data directories are on a tmpfs. Waits that only let the former votes settle are gone.
- The large networks have a roster of 1,000 members, of which at most 38 run.
- `fetched_roster_stalls_network` had become weaker: with appointed directories, its cut-off service signed no roster that a desk could fetch. Its port has a single directory, and requires that roster.
- Scripts that restored the only directory and then sent a tip lacked the guide's last step, a new appointment. Their ports take it.
- Two programs played dishonest members. `internal/testutil/scripted` replaces both, and runs inside the test.
- Two scripts read the web inbox in a browser. Their ports make the page's request.
- The variant of `joins_block_revocation` with 555 check-ins a second, and those of `removed_tip_is_accepted` with a cut or a kill, have no port.

**Results.** In 36 faults and returns of single directories, acceptance paused for 0.46 to 2.82 s on a heavily loaded machine. The checker caught a build that records no gaps.
The ports found three bugs: in [a replacement of directories](bugs/new-directories-wait-for-a-cut-off-set.md), in [the inbox's order](bugs/interrupted-catch-up-buries-tips.md) and in [a slow catch-up](bugs/old-heads-delay-new-tips.md).

`200OrphansASecond` caught a build that counts each verdict three times. The three scenarios that withhold a tip passed on a build without gossip's penalties, bars and hedging, so they do not guard those rules.
They do check that the tips were requested from the dishonest member.

One run of 190 scenarios, with a load average of up to 500 on 32 cores, had 9 failures. One was the inbox's order, and two were the scenarios' own, the last two below.
Five that need idle cores passed unchanged at a load of about 100: `LoadOf80PercentAfterABurst`, `AllLinksStallAt40Percent`, `SlowAndNewDesksAfterAPeak`, `SuccessorsOf6300RemovedTips` and `BackupDuringAKeyFlushAndALaterRestart`.
`OutageOf10MinutesWithThreeFastFeeds` failed there and in two further runs. In the second, its desks had accepted their backlog, but the harness could not look up 22,000 tips in 30 s, so it now times the last tip of each channel.
In the third, beside 1,000 other processes, the directories had listed only 11,000 of 25,000 tips after 30 s. It then passed unchanged on 10 shared cores, with 31,919 accepted tips.
`30ChosenIDsASecond`, `200OrphansASecond` and `FeedWithSyncsOf250Milliseconds` have also failed on a saturated machine.
`NeighborsHoldTheExpiredVersion`, which rolls back all directories twice, failed in 1 of 4 runs because one relay did not fetch a tip that two others held. Repeating it found [a bug in the follower](bugs/empty-head-blocks-checkpoints.md).

**Failures that were the tests' own.**

- `SyncsHangAt8Of14` never ended, because strace cannot detach from a killed process whose threads it delays. The harness now kills the tracer too.
- The bursts of `TwoBurstsOf22Feeds` and `PendingFeedLeavesTokensForTips` caused no rationing, because a desk now releases only 20 public tips a second, and the threshold is 450. They lower `max_broadcast_rate` to 300 and 100.
- A new epoch in a network's first seconds gave every desk a gap, as documented, because half of the relays had not yet followed the chain. Those scenarios now send a tip first.
- An upgrade in a network's first 45 s gave a gap, because the earlier release had not yet recorded its log as complete.
- `HolderOfTheFirstVersionsReturns` rolls back all directories, which forks the chain. It now appoints others.

## The scripts

The entries in `bugs/` name a script as `AREA/NAME`. Of the 378 scripts, 231 were in `test/repro`, and 147 came from independent tests and were never in this repository.

| State | Of the 231 | Of the 147 | Meaning |
|---|---|---|---|
| Ported | 117 | 53 | A scenario in `test/faults` has passed |
| Unproven | 1 | | `995DesksStartAfterTheFirstRoster` did not end on 6 cores, and needs a whole machine. It has since passed on 32 cores |
| Covered | 112 | 2 | A Go test was read, and has the script's trigger and outcome, mostly within one package instead of on processes |
| Passes | | 91 | The unchanged script passed once at commit 2fe676c. Only the test that the bug's entry names guards the fix |
| Obsolete | 1 | 1 | Its mechanism is gone |
