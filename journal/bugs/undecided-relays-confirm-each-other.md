# Relays that joined together with small logs gave each other a gap

A script for [the claims of refilled logs](refilled-logs-claim-false-removal.md) found it: 9 relays joined 4 that retained everything, and all 9 and a returning desk got a time gap.

**Cause.** Each claimed its own removals and was undecided because of the others' claims. Only decided neighbors could clear undecided ones, so all claims were confirmed after 40 s.

**Fix.** An undecided neighbor counts toward those two if it has listed removals of its own, and the log has them.

**Test.** `TestRelaysThatJoinAndFillTheirLogsGiveEachOtherNoGap` and `core/undecided_relays_confirm_each_other`.

**Cost.** Such a node waits 20 s instead of 40 for a neighbor's gap.
