# `replies` and `search` printed an incomplete result without a word

**Cause.** Both ignored a catch-up, and the list of replies passed over the gaps of the log.

**Fixed.** The commands wait up to 5 s for the catch-up, and otherwise exit with 1. The list has `missing_until`, which the command and the inbox show. The test is `TestRepliesReportTheGapsAfterTheirTip`.
