# A restart just after an epoch without history held tips for up to an hour

A desk with an idle outbox dates its outage by its stored head. The base of an epoch that discards the history has the earliest possible `Time`, so a restart of 32 s counted as decades, and got the longest hold.

**Fix.** Such a base is dated by its `FloorTime`, which is the time of the appointment.

Test: the fuzzer's `restart-at-a-base-without-history.toml`.
