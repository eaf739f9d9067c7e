# After one period of rationing, feeds below the threshold were refused without end

An independent test of [the gradual resumption](feed-backlog-keeps-network-strict.md) found this regression: 13% were refused at a steady load of 78%.

**Cause.** The feeds' limit grew only below 75% of the threshold.

**Fix.** The limit starts at the documented rate, aims at 92%, and ends after 15 minutes in any case.

**Tests.** `TestFeedRegainsItsLimitAtAnyLoadBelowTheThreshold` and `TestRationingEndsBelowTheLimit/LoadOf80PercentAfterABurst`.

**Cost.** A backlog that outlasts those 15 minutes can cause another pause.
