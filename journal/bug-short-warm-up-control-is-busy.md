# Open: a new network is ready too late for two controls

**Found by** the tests of the positive controls.

**Symptom.** Five seconds after the start, 312 of 712 submissions of `late-acceptance.toml` are busy, where 104 were,
and 127 of 236 of `signed-hour.toml`, where 9 were. The remaining samples are too few to show the estimators' success.

**Cause.** 882e03f, by bisection. By reading, a node with an empty log now waits for the vote on a time gap, in which
all relays of a new network abstain. Among 128 peers, 127 submissions are busy after 5 s, 16 after 6 s and the usual 9
after 7 s.

**Fix.** None, because the wait belongs to the fixes for missing gaps. Both files are unchanged. The estimators are
tested with the same leaks and thresholds after the default warm-up: `signed_hour` names 14% as before, and
`late-acceptance-warm.toml` 17 to 26% on three seeds. With half of its channels, that one named 7.8% (4.5 to 13.1) and
failed.

**Test.** `TestControlsHaveReadySendersAfterAShortWarmUp` is an expected failure.

**Rejected.** We first gave `late-acceptance.toml` channels of 16. That doubles the leak, so that a weaker estimator
passes. An independent review rejected it, and it is undone.
