# An exhausted name opened a new channel after 4,096 other names

Independent tests of the sender and of the clients got 202 and a new tag for a name that had never been closed, also with `new_channel=true`.

**Cause.** A full channel table dropped its oldest exhausted channel.

**Fix.** The hash moves to a second table of 32 bytes per name. New hashes share a salt, so that a lookup hashes once. At 262,144 names, a new name is refused.

**Tests.** `TestExhaustedNameOutlastsAFullChannelTableUntilItIsClosed` and `TestNewNameIsRefusedAtTheLimitOfExhaustedNames`.

**Cost.** A desk that never closes channels writes up to 8 MiB more each time. One guess of a name now tests all hashes.
