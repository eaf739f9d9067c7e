# A tip was accepted although no relay had it

**Found by** a review of the core, and shown on real processes by an independent test.

**How it showed.** A tip was delivered early, and the enforcement of tokens dropped it from the pools. Its sender repeated it after the relays' retention had removed it. It was accepted while 0 of 10 relays had it, and a new desk never got it.

**Cause.** The inbox took a key, which shows that a tip was delivered, for proof that the log has its body. It discarded the repeat and confirmed the position.

**Fix.** A relay marks a position as done only if `findRetainedVersion` finds its tip, which is the lookup that also answers requests. Otherwise it appends the repeat, or a download, as a *replica*: a log entry that no reader gets.
That also covers a lost key, and a delivered version whose hour is so early that its key would expire above the floor.

| Rejected | Why |
|---|---|
| Keep unlisted tips until their hour closes | Retention removes the oldest entries first, so one dropped tip would keep over a day of the log |
| Do not confirm the height | One such tip would halt the chain |
| A separate file for such bodies | It needs its own syncs, recovery and retention |

**Cost.** The manifest has version 3, because earlier releases would take a replica for damage. A damaged replica gives readers an `unreadable` gap, although they lack nothing.

**Tests.** `core/inbox/replica_test.go`, and `TestRelayServesARemovedMessageFromAReplicaThatNoReaderGets` on the real store.
