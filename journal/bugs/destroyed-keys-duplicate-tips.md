# A tip could be delivered twice once every copy of its key was destroyed

**Closed by checkpoints.** The manifest now has the delivered positions of the chain, and a lost key file only stops early delivery for its hours. The premise below was wrong: with a shared order, the two disks differ. `TestListedMessagesAreDeliveredOnceWithoutAnyCopyOfTheirKeys` replaces the expected failure. The rest describes the state before that.

The documents listed it as a limit. An independent audit of the fixes found that it had been narrowed, but was neither fixed nor a known issue.

**Cause.** After retention has removed a record, only its key file and that file's [mirror](unopenable-key-file-prevents-start.md) say that it was delivered.
A disk can destroy both, and a [copy of a running desk](live-backup-repeats-tips.md) can lack them. In the second case, earlier cursors are rejected.

**Why no fix is possible.** Without both, a desk that delivered the tip has the same disk as one that missed it. Refusing every tip of that hour would lose those that it has not delivered, which is worse.
The node logs an error that names the file.

**Test.** `TestRemovedMessageStaysKnownWithoutAnyCopyOfItsKey` is expected to fail.
