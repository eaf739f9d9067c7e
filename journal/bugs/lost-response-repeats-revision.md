# After a lost response, the next correction could repeat a revision

**Found.** By an independent test of the clients, from reading. A later one showed it on real processes with a hanging disk, for half of 10 tips.

**Cause.** The secret's file got its counts only from a receipt. A correction at a second desk, which lacked the first, took the same revision, and the older text could win.

**Fix.** An unknown outcome counts as a stored answer or amendment in the file, and in the line that the web inbox shows.

**A bug of that fix.** An independent test showed that each unanswered repeat under one `--idempotency-key` counted again, which used up the tip's limit. The file now records a digest of the key.

**Tests.** `TestAmendmentWithAnUnknownOutcomeSpendsItsRevision` and `TestInboxCountsACorrectionWithAnUnknownOutcome`.

**Cost.** If the node had not stored it, the tip has one broadcast less in its limit, and its public revisions skip a number.
