# After growth to 1,000 members, a restored desk reused a sequence

An independent test of large networks saw 9 of 16 restored channels fork, because the search ended after 6 s while a window was under way.

[The account](restored-outbox-reuses-sequence.md) has the cause, the fix, the test and the cost.
