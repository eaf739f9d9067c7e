# A request that got `submission_expired` can be stored after a crash and a clock step (open)

**Found.** By an independent test of [the stored uptimes](bug-step-with-restart-defeats-stamp.md). A request got 409, the node was killed, and all
clocks stepped back by 40 s. The same request then got 201. Treecast's own clients repeat nothing after that answer, so it takes a proxy that delays or repeats a request.

**Cause.** The refusal is not stored. It rests on the clocks, and on a killed process's uptime after its last write of the outbox.

**Failed attempt.** Storing nothing with the stamp of an earlier process. The script then passed, but after a plain restart between its status and
its submission, `send` exited with 75 instead of 0.

**What is left.** That rule, with clients that take a new stamp after an early refusal. Or storing the refused key before the answer. Neither was built.

**Test.** `TestExpiredStampStaysExpiredAfterACrashAndAClockStep`, an expected failure, and `test/repro/core/expired_stamp_is_stored_after_step.py`.
