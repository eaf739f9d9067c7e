# A revoked desk let requests wait for ever

An independent test of the core revoked a desk with 47 queued tips. A request without a timeout got no answer, and `send` said that the node keeps sending.

**Cause.** Nothing looked for a revocation after the submission, and a node that was not ready decided nothing, not even an expiry.

**Fix.** A waiting request ends within 2 s with 503 and the cause, and `send` exits with 1. A tip expires whether or not the node is ready. For that, time runs on
locally from when the node was last ready, because liars can set the time of a node that is cut off. Failing the tips at the revocation was rejected: a stolen key
is replaced by a revocation and a new join, which keeps pending tips.

**Tests.** `TestRevocationEndsTheWaitUnlessAKeyIsPending` and `TestBroadcastExpiresWhileTheNodeIsNotReady`.

**Cost.** None. A revoked desk that is stopped keeps its pending tips on the disk, like any stopped desk.
