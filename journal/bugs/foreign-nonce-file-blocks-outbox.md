# A nonce file of another user made every write of the outbox fail

A fault campaign suspected it from reading, and `TestNonceFileOfAnotherUserIsReplaced` confirmed it.

**Cause.** If root creates the file with the documented `echo`, a node of another user can read it but not write it.

**Fix.** The node stores the outbox as restored, and then deletes the file and creates its own. If it cannot delete the file, it runs with it, and each start ends its channels.
