# After a backward step of the clock, a stamped repeat was denied or sent twice

**Found.** By an independent check of clients' histories. A repeat 122 s after the acceptance got 409 after a step of 30 s, and
was a second broadcast after one of 90 s.

**Cause.** The stamp aged by the wall clock, while the outbox erases keys by uptime. Only the Go client and the web inbox
guarded against that.

**Fix.** The stamp also has the node's uptime and network time, and the greatest of the three ages counts. After a restart only
network time shows how long the previous run lasted, so the node answers 503 until it has that. A step of all clocks together with a restart
was [another bug](step-with-restart-defeats-stamp.md).

**Test.** `TestBackwardStepOfTheWallClockMakesNoStampYounger`.

**Cost.** At a node that restarts and stays cut off, an unanswered submission ends as unknown instead of as not sent.
