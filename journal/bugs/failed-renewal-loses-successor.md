# A renewed tip that failed blocked its channel for a day

An independent test of [renewal](withheld-tip-fails-before-expiry.md) found this regression. The successor failed after 10 hours on a healthy network.

**Cause.** The sender erased a tip at the expiry of its first version. Its successors refer to the renewed one, which nodes await until that expires.

**Fix.** The sender keeps the failed message until then, and resends it like any failed predecessor. That resend can show its passed hour, as the successor does.

**Tests.** `TestFailedMessageIsResentWhileNodesAwaitItsRenewedVersion` and `TestStoredTipIsAccepted/CellsLostFor26Hours`.
