# A missed verdict kept a tip pooled and pending

Found by the random fault schedules 34009170 and 34000550.

**Cause.** A node assumes that a pooled tip will get a verdict, and keeps it for 6,000 checkpoints, which take up to 3 hours. Its sender waits as long. But a tip reaches no directory if the neighbors are done with it.

| Schedule | Why no verdict came |
|---|---|
| 34009170 | An epoch voided the whole history while the sender was suspended. The others had removed its tips but kept their keys, so they ignored its offers. The sender's repeat returned to its own pool alone |
| 34000550 | A restarted node fetched forged orphans while it skipped 22 heights. Its neighbors dropped them and it did not, so it probably missed their verdicts. No link offers a tip twice, and nine nodes replace no links |

**Fix.** A reported loss now counts like a gap: a tip from before it fails as unconfirmed after 2 minutes in the pool without a verdict.
The bound of 512 checkpoints for renewed tips also covers the undelivered ones, and those of the hours up to a loss.

**Not built.** One short bound for all tips would be simpler. But a directory that omits a tip could then use up both of its repeats within minutes, before the operator replaces it.

**Tests.** The schedule `pending-after-a-rollback-of-all`, and `TestOrphanThatASkippedHeightHasSetAsideLeavesThePool`. Schedule 34000550 passes too.
