# A restored pending tip forked its channel

An independent test of the core restored two backups, the older one first. Readers got 1, 2, 3 and another 2.

[The account](restored-outbox-reuses-sequence.md) has the cause, the fix, the test and the cost.
With two snapshots of the whole machine, the bug [is open](machine-snapshot-reuses-sequence.md).
