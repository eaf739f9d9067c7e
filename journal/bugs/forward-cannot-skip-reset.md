# The documented skip did not pass a `reset` gap

**Found.** An independent test of the clients, with a webhook that refuses gaps.

**Cause.** The log had the unknown cursor, not the one after the gap.

**Fix.** It has the cursor that an acceptance would store.

**Test.** `TestRefusedResetLogsTheCursorThatSkipsIt`.

**Cost.** None.
