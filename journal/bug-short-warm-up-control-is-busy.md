# Open: the control for late acceptance has too few ready senders

**Found by** its own test.

**Symptom.** In `controls/late-acceptance.toml`, 312 of 712 submissions are busy 5 to 8 s after the start, where 104
were. The remaining channels no longer show the estimator's success: 6.0% (2.1 to 16.2).

**Cause.** Not traced. It began with one of 2321a12, 882e03f and 9bb2b5e. The nodes of this control are weakened and
under attack; those of `short-tree.toml` are all ready after the same warm-up.

**Fix.** None. `late-acceptance-warm.toml` has the same leak and threshold with the default warm-up, and tests the
estimator.

**Test.** `TestLateAcceptanceControlHasEnoughReadySenders` is an expected failure.

**Rejected.** We first gave the control channels of 16. That doubles the leak, so that a weaker estimator passes. An
independent review rejected it, and it is undone.

The new control names 17 to 26% on three seeds. With half of its channels it named 7.8% (4.5 to 13.1), and failed.
