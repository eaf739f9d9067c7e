# `token close-channels` left an exhausted channel on disk for good

Found by an independent test of anonymity.

**Symptom.** After a restart, the command printed "closed", but the outbox kept the record of a named token's exhausted channel. Once the token was revoked, nothing could remove that trace of a sender.

**Cause.** The command closed the listed channels. A channel that was exhausted before the start has only a hash of its name, and is not listed.

**Fix.** The hash of an encrypted name has a salt of zeros, and the command also closes all channels with that salt. Such a name needs no salt, because it cannot be guessed without the token.
The test is `TestExhaustedChannelWithAnEncryptedNameCanBeClosedAfterARestart`. The command takes one more write.

**What remains.** A channel that an earlier release has exhausted has a random salt, and can be closed only by its name, with its token.
