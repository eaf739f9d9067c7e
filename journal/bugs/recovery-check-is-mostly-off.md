# `require_recovery` was off in half of the random schedules, and limited no wait

**Found by** an independent review of the checks. In 147 of 468 schedules every failure and gap was permitted, and in 81 more every gap. Tips waited for minutes after the last fault, and a node that was always busy had no violation.

**Cause.** One flag covered the whole run. It added up all lost disks, even refilled ones, and any long suspension or retention limit set it.

**Fix.** Each failure, gap, busy answer and long wait needs a cause of its own, which [the simulator's manual](../../docs/simulator.md#what-the-checker-checks) lists.
The rules found tips that failed although they had reached nobody, in 7 of the kept schedules.

**Wrong guesses.** The first rule for busy answers took a stale roster, a stepped clock and a channel's unfinished write for no fault. The first rule for waits overlooked the deferral after an outage.

**Not explained.** After an outage of 60 hours, a tip of an expired hour stayed in the pool of a frozen node for 55 s, and only then was accepted. The limit of 30 s exempts tips that may have expired.

**Tests.** `TestExcusesCoverOnlyTheirOwnCase` and `TestLimitsOnWaitsAndRefusals`.
