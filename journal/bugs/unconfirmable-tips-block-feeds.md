# After an outage longer than retention, a busy feed failed its new tips for minutes

An independent fault campaign cut off a feed of 20 tips a second. Afterwards it accepted nothing for up to 501 s.

**Cause.** Each of about 120 old tips needed 4 bursts of its own, at one tree per round, and no successor could be accepted before all had failed.

**Fix.** Up to 8 repeats of a feed share a cell, and they end once a successor has spread. Up to 256 of them no longer count toward the bound that makes a desk's feeds answer busy.
A failed message is erased once a successor is accepted, so an open feed does not keep them all for a day.

**Tests.** `backlog_test.go` of the outbox, and `TestStoredTipIsAccepted/RunningFeedCutOffBeyondHistory`.

**What remains.** Tips of over 2 KB fill a cell alone, so 120 of them still take 2 minutes.
