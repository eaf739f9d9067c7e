# A 201 during a clean stop was never erased

An independent test of the sender sent SIGTERM while an acceptance was being written. The stopped node kept the ID.

[The account](crash-after-acceptance-keeps-id.md) has the cause, the fix, the test and the cost.
