# A tip that was submitted just after a freeze carried the old hour

A random fault schedule found it, and the protocol's description listed it as a limit. The hour then showed when the desk was frozen, or the tip had already expired.

**Cause.** A virtual machine can resume with both clocks stopped. The node's proof of network time then looks recent for another 2 s.

**Fix.** From 1,000 members on, the daemon passes an anonymous submission to the core only after most of a later batch of probes has confirmed the time. After 4 s without
that, it answers busy. It waits for the regular batch, because an extra one would show the submission. Smaller networks and feeds hide no sender, and do not wait.

**Tests.** `TestSubmissionIsSignedOnlyAfterLaterProbesHaveConfirmedTheTime` and `TestNoBatchConfirmsTheTimeAfterAFreezeOfBothClocks`. No run of real processes
had the trigger, since that takes stopping the machine's clocks.

**Cost.** Such a submission waits for 250 ms on average, plus one round trip. The simulator does not model that wait.
