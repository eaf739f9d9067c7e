# A tip that was submitted just after a freeze carried the old hour

A random fault schedule found it, and the protocol's description listed it as a limit. The hour then showed when the desk was frozen, or the tip had already expired.

**Cause.** A virtual machine can resume with both clocks stopped. The node's proof of network time then looks recent for another 2 s.

**First fix.** From 1,000 members on, the daemon passes an anonymous submission to the core only after most of a later batch of probes has confirmed the time. After 4 s without
that, it answers busy. It waits for the regular batch, because an extra one would show the submission. Smaller networks and feeds hide no sender, and do not wait.

**Its cost.** On real machines with round trips of 80 ms, a receipt took 0.43 s at the median and 1.1 s at p99, against 0.01 s without the wait. The simulator does not model it.

**A failed removal.** I expected [renewal](../signed-hour.md) to make the wait unnecessary, because honest relays drop the cells of old rounds. Commit 5ae0cee9 removed it, and the runs with 5,000 to 16,000 real nodes lacked it.
With one frozen peer of 20 that held, once a node whose probes get only another time counted as cut off (`TestTipSubmittedRightAfterAFreezeOfBothClocksSpreadsOnlyRenewed`).
A model's review then froze two peers for 60 hours. A tip failed with 4 of 8 seeds, and one with the old hour spread through a tree of one layer. So the wait came back.
Aligning the probes with the rounds would save about 0.13 s of it, by calculation.

**Present fix.** The wait is gone, for three reasons.

- It closed only half of its window. A node cannot tell a tip from just after the freeze from one that it has signed just before, and both enter a tree of an old round. Renewal and the deferral must handle the second anyway.
- The failures came from a limit on renewals that no longer exists. With 2 or 4 of 20 peers frozen for 60 hours, all 480 tips of 24 runs were accepted.
- An old hour spreads only over a path whose relays all collude or were frozen too. That happened in 8 of 12 runs with a tree of one layer, which hides no sender anyway, and in none of 12 with six layers.
  With 20% colluding, 4% frozen and ten layers before the merge, it has a probability of about 0.24^10 per copy, which is under one in a million.

A tip from the first 2 s after such a freeze is now deferred instead of held.

**Test.** `TestTipSubmittedRightAfterAFreezeOfBothClocksSpreadsOnlyRenewed`.
