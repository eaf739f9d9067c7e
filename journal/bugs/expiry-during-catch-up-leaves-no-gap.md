# Tips that expired during a catch-up left no gap

An independent test of the core found it: 1,000 tips expired between their announcement and their download.

**Cause.** Only an expiry before the announcement was recorded.

**Fix.** A body that is rejected for its hour counts [in the same way](late-tip-expires-without-gap.md).

**Test.** `TestLateMessageThatExpiresGivesAGap`.
