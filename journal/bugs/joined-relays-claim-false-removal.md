# Relays that had just joined claimed a removal that was no loss

An independent fault campaign found it. [The account](refilled-logs-claim-false-removal.md) has the cause, the fix, the test and the cost.
