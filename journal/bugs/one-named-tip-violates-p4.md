# One named sender in a tiny sample counted as a violation of P4

**Found by** an independent review, by reading.

**Cause.** With one sender named in up to three tips, the Wilson interval lies above 5%. But a network that keeps P4 may do that with a probability of 5% or more, and the share is that of the best estimator.

**Fix.** One named sender leaves a share undecided, so the verdict is `inconclusive`, not `kept`. Two of two remain a violation.

**Test.** The cases `one named retry` and `two named retries` of `TestAllClearNeedsEveryPromise`.
