# A request that got `submission_expired` could be stored after a crash and a clock step

**Found.** By an independent test of [the stored uptimes](step-with-restart-defeats-stamp.md). A request got 409, the node was killed, and all
clocks stepped back by 40 s. The same request then got 201. Treecast's own clients repeat nothing after that answer, so it takes a proxy that delays or repeats a request.

**Cause.** The refusal is not stored. It rests on the clocks, and on a killed process's uptime after its last write of the outbox.

**Failed attempt.** Storing nothing with the stamp of an earlier process. The script then passed, but after a plain restart between its status and
its submission, `send` exited with 75 instead of 0.

**Fix.** The node gives that answer only if its own uptime shows the age, and writes the outbox, which holds the uptime, first. No clock step then makes the stamp younger.
If only the other clocks show the age, the answer is 410, which promises nothing. Storing each refused key would have needed a new file version and a bounded table.

**Test.** `TestExpiredStampStaysExpiredAfterACrashAndAClockStep`, `TestExpiryOfAStampIsStoredBeforeItIsReported`.

**Cost.** One write per such refusal. A node that cannot write its outbox answers 503 instead.
