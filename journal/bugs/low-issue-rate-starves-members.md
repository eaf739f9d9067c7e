# At a low issue rate, some members got no token

Found by random fault schedules.

The issuer prefers members that have drawn little, by letting them fill its bucket further. At `token_issue_rate=2` one batch exceeded the whole bucket, so whoever asked first was served, and tips stayed pending in a flood.

The bucket now holds at least a stock, and a first request may fill it by another, once per member and cycle. This has not run on real processes.

Test: `TestLowIssueRateServesAMemberWithoutTokens`.
