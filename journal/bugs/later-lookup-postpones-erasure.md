# Each lookup postponed the erasure of earlier acceptances

An independent test of the sender found an ID in the outbox 32 s after its lookup, where 5 s are promised.

[The account](crash-after-acceptance-keeps-id.md) has the cause, the fix, the test and the cost.
