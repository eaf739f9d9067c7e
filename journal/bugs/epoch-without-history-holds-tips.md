# An epoch without history holds tips for up to an hour

Found by the random fault schedules 32500054 and 32500546.

**Fixed.** A node with an idle outbox dates its outage by its stored head. The base of an epoch without history has the earliest possible time, so a node that restarted before
that epoch's first checkpoint drew the longest hold. It now uses the floor time of such a base, which is when the epoch was signed.

Tests: `TestEpochWithoutHistoryCausesNoHold`, and the schedule `hold-after-an-epoch-without-history.toml`.
