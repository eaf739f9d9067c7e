# Relays that had refilled a full log gave a desk a needless gap

An independent check of recorded histories found it. Six of 10 relays were erased one at a time, and a desk that fetched every tip still got a gap and lost its channel.
Six relays that joined four had the same effect.

**Cause.** A catch-up logs old tips with the present time, so their removal is claimed up to a whole retention too late.

**Fix.** The desk now [compares the removed keys with its log](complete-log-gets-gap-and-loses-channel.md), and that entry has the tests. The claim itself is unchanged.

It can still [make a returning desk report a delivered tip as failed](refilled-logs-fail-delivered-tip.md).
