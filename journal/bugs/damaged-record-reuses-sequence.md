# The search after a start skipped a damaged record

An independent test of the sender damaged the record of a channel's latest broadcast and restored the outbox. Readers got 1, 2, 2.

[The account](restored-outbox-reuses-sequence.md) has the cause, the fix, the test and the cost.
