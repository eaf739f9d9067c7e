# `tail --follow` exited at a restart during its backlog

**Found.** By an independent test of the clients. It ended with "connection refused".

**Cause.** Only the second of its two phases reconnected, and `ReadToEnd` returned no cursor with an error.

**Fix.** `ReadToEnd` always returns the cursor that it has reached, and `Follow` continues there.

**Test.** `TestTailFollowsAcrossAnOutageDuringTheBacklog`.

**Cost.** None.
