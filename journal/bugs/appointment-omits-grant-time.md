# During a pending roster, `appoint` did not say until when the service must run

**Found by** an independent test of the operator's tools, on real processes.

**Cause.** It waited a minute for the roster that grants the token key, which the service signs only after the pending one's activation.

**Fix.** It prints that activation plus one activation delay and a minute.

**Test.** `TestGrantTimeFollowsAPendingRoster` checks the time.
