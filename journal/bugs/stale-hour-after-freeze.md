# A tip that was submitted just after a freeze carried the old hour

A random fault schedule found it, and the protocol's description listed it as a limit. The hour then showed when the desk was frozen, or the tip had already expired.

**Cause.** A virtual machine can resume with both clocks stopped. The node's proof of network time then looks recent for another 2 s.

**First fix.** From 1,000 members on, the daemon passed an anonymous submission to the core only after most of a later batch of probes had confirmed the time.
It waited for the regular batch, because an extra one would show the submission. The simulator did not model that wait. On real machines with round trips of 80 ms,
a receipt took 0.43 s at the median and 1.1 s at p99, which every tip's latency included.

**Present fix.** [Renewal](../signed-hour.md) came later, and made the wait unnecessary, so it is gone. A node with an old time builds trees for old rounds, whose cells the first honest relay drops.
Once the node has the right time, the tip's hour has passed, so it is deferred and renewed like a tip that was submitted just before the freeze.
After 60 hours, that alone made the tip fail, because it counted as sent. A node whose probes are answered only with another time therefore counts as cut off, and its cells as unsent.

**Cost.** That applies to a tip from the first 2 s after such a freeze. It is deferred instead of being refused as busy.
Aligning the probes with the rounds would have kept the wait and saved only about 0.13 s, by calculation.

**Test.** `TestTipSubmittedRightAfterAFreezeOfBothClocksSpreadsOnlyRenewed`, which fails without either rule.
