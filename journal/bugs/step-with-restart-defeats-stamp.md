# A backward clock step with a restart made a repeat a second broadcast

**Found.** By the author of [the earlier fix](clock-step-defeats-stamp.md), by reading. An HTTP client repeated a submission over two
minutes after its acceptance, after all nodes had restarted with clocks that were 100 s back. Readers got the tip twice.

**Cause.** Uptime did not continue across a restart, and the other two clocks of the stamp were wrong or missing.

**Fix.** Each write of the outbox lists the latest processes with their uptimes, and a stamp ages by their sum. A key's erasure is durable
only through such a write, so the sum never lacks the time that led to it, and no further write is needed. A stamp of an unlisted
process gets `outcome_unknown`.

**Rejected.** Answering 410 after every restart leaves each submission that a restart interrupts unknown. A single total goes back at a
crash, to before stamps that were already issued.

**Test.** `TestClockStepWithARestartMakesNoStampYounger`, `TestStampAgesByTheUptimeOfAnEarlierProcess`.

**Cost.** Version 5 of the outbox. After a crash, the time of its last write stays on disk for up to 3 minutes of uptime. An unstored
submission ends as unknown if its stamp is from a process that never wrote the outbox, or is over 31 restarts old.
