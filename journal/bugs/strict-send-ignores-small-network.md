# `send --strict` sent in a small network after its node had waited for a key

**Found.** By an independent test of the commands. With `--idempotency-key`, it waited for the new key and then broadcast among
5 members, without a warning.

**Cause.** A waiting node's status has no network size, and the absence of its warning counted as a large network.

**Fix.** While the size is unknown, `send` only looks up its key. If the node lacks that, it reads the status again before it
stores the tip.

**Test.** `TestStrictSendChecksTheNetworkOfANodeThatWaitedForItsKey`.

**Cost.** None.
