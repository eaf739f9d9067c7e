# Open: readers that have joined since a backup can give every desk a gap

**Found by** the design of [the count of unseen rosters](unseen-roster-hides-loss.md), which causes it.

**Symptom.** Two readers join or get a new key after the backup of a single directory. Its host is lost while a later roster is pending. After `recover` and `appoint`, every desk has a gap, although nothing is missing.

**Cause.** The restored host never sees the roster that was in force, and those members may have relayed in it with an earlier key.

**Why it stays.** The backup and the pending roster list the same members in both histories, and in one of them those members have accepted a tip. `RelaysOfASkippedRosterBecomeReaders` lost that tip without a gap while they did not count.
The relays have the missing roster, but no request gives it to `appoint`. That needs a change of the protocol.

**Second form.** Above 128 relays, `appoint` asks only a sample, which cannot show that all but two have run. Asking all would rarely help, because a tenth of a large network is offline.

**Third form,** from an independent test. Two relays that were revoked since the backup give the same gap.

**Failed attempt.** Requiring only half of the possible relays if the skipped serials are too few for a restoration ended that gap. It was reverted, because a restored service that is cut off skips no serials, so a loss could have had no gap.

**Tests.** `TestReadersThatJoinedSinceTheBackupCountAsNoRelays`, `TestRestorationAmongManyRunningRelaysCausesNoGap` and `TestRelaysThatWereRevokedSinceTheBackupCauseNoGap` are expected to fail.
