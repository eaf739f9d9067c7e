# A tip that was submitted just after a freeze carried the old hour

A random fault schedule found it, and the protocol's description listed it as a limit. The hour then showed when the desk was frozen, or the tip had already expired.

**Cause.** A virtual machine can resume with both clocks stopped. The node's proof of network time then looks recent for another 2 s.

**Fix.** From 1,000 members on, the daemon passes an anonymous submission to the core only after most of a later batch of probes has confirmed the time. After 4 s without
that, it answers busy. It waits for the regular batch, because an extra one would show the submission. Smaller networks and feeds hide no sender, and do not wait.

**Tests.** `TestSubmissionIsSignedOnlyAfterLaterProbesHaveConfirmedTheTime` and `TestNoBatchConfirmsTheTimeAfterAFreezeOfBothClocks`.

**Cost.** On real machines with round trips of 80 ms, a receipt took 0.43 s at the median and 1.1 s at p99, against 0.01 s without the wait. The simulator does not model it.

**A failed removal.** I expected [renewal](../signed-hour.md) to make the wait unnecessary, because honest relays drop the cells of old rounds. Commit 5ae0cee9 removed it, and the runs with 5,000 to 16,000 real nodes lacked it.
With one frozen peer of 20 that held, once a node whose probes get only another time counted as cut off (`TestTipSubmittedRightAfterAFreezeOfBothClocksSpreadsOnlyRenewed`).
A model's review then froze two peers for 60 hours. A tip failed with 4 of 8 seeds, and one with the old hour spread through a tree of one layer. So the wait is back.
Aligning the probes with the rounds would save about 0.13 s of it, by calculation.
