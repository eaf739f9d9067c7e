# `send` silently took the last of two channels

**Found.** An independent reading of the clients suspected it. `send --channel a --channel b` sent in b, and two idempotency
keys behaved alike.

**Cause.** The parser lets a later flag replace an earlier one.

**Fix.** Two different values of either flag are a usage error.

**Test.** `TestSendIgnoresNoFlag`, on real processes.

**Cost.** A wrapper can no longer override its own `--channel` by repeating the flag.
