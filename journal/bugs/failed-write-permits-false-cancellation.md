# A tip that had left could be cancelled after failed writes and a crash

An independent test suspected it from reading. A unit test reproduced it.

**Cause.** After a clean stop, the outbox says which tips have never had a burst. The next process clears that mark with its first write. If its writes failed, it still sent those tips. After a crash,
the file again said that they had not left, so a cancellation was confirmed while colluders could hold the tip.

**Fix.** Such a tip starts no burst until the process has written the outbox once.

**Test.** `TestBroadcastThatHasLeftIsNotCancellableAfterFailedWritesAndACrash`.

**Cost.** A tip that has never left waits while a restarted desk cannot write its outbox at all. A full disk does not prevent that write, which has a reserve.
