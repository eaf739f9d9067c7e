# Small faults of the operator's tools

**Found by** independent tests, by reading unless a run is named.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a failed publication, a relay without its onion key waited for its next offer | The offers had left the queue before the commit | They return to it | `TestFailedPublicationKeepsTheOffers` |
| A failed `rotate directory` left `key_pending` for good | The key file is written before the commit | A key that the registry lacks is removed | `TestFailedRotationLeavesNoPendingDirectoryKey` |
| A postponed `rotate directory` said that it had created a key | One message for both cases | It says what it waits for | `TestDocumentedProceduresRestoreTheNetwork/BreakInThatHasReplacedAllRelays` |
| One `set` silently lowered an earlier one | Only the command's own values were checked | All that applied before are checked | `TestSetLowersNoEarlierOverride` |
| `set accept_delay_ms=default` was refused after an upgrade, in a run | The parameter is gone | It can be reset | The same |
| `/status` gave the directories' names to whoever reached `--metrics-address`, and to a page after DNS rebinding | One handler served both addresses | It needs a loopback source and host | `TestStatusIsServedOnlyOnLoopback` |
| The `ready` gauge showed that the operator's node had channels | It copied the node's readiness | It ignores `checking_channels` | `TestReadinessDoesNotShowThatTheNodeHasChannels` |
| While the operator's node ran with its previous key, its outbox looked restored, and its web sessions were gone | Both files were named after `key_file` | They keep the main key's names | `TestKeyChanges/DirectoryPassesOnARosterThatIsInForce` |
| At round trips of 750 and 900 ms, the upload test failed on an unlimited link, in a run | TCP's slow start takes 9 round trips of the test's 8 s | The timeout grows by 12 round trips. This was tested only on a model of the slow start | `TestSlowStartOnALongPathPassesTheUploadTest` |
| A `join` directly after `recover --no-network` got 503, in a run | The publisher reported the confirmation only after its own wait for the directories | The join reads it too | `TestJoinDirectlyAfterANoNetworkConfirmationNeedsNoQuorum` |
| The service overtook a roster of which it heard during a listing | It checked only before the listing | It checks again | `TestRosterThatTheNodeHearsOfDuringAListingIsNotOvertaken` |
| A restored host with a slow clock could not retire the network's signing key | The new key's serials came from the clock alone | They also exceed the node's newest roster | `TestNewKeyOfARestoredHostWithASlowClockRetiresTheNetworksKey` |
| `revoke` exited with 1 although its roster spread, in 2 of 8 runs of a test | The diagnosis of an outage that had just ended made a brief loss of the majority's proof count as a cut | After the first contact, only a loss of 5 s counts | `TestEarlierDiagnosisDoesNotTurnABriefLossIntoAnOutage` |
| Purging the Debian package left its units enabled | `postrm` removed no link | It does | `tools/release/check-deb` |

These leads are no bugs:

| Lead | Why not |
|---|---|
| With 11 relays, the 1,000th member ends all open channels | From that size on, the anonymity promise applies, and with 1% of the desks relaying it permits no second tip. The next submission gets `channel_exhausted`, and `too_few_relays` names the remedy. The limit becomes 2 with 600 relays, and 15 with 1,000 |
| An undo keeps a thief's huge `history_mib` | A roster does not show who raised it. Lowering the operator's own value would lose tips for good, while `recover` prints the kept value and `set` reverts it |
| A standby publishes at its start, so after a drill the primary needs `recover` | A standby that has run is a failover, and the guide says how to return |
| `list` showed a name as revoked while its placeholder stayed a member | `revoke` exits with 1 in that case, and names the placeholder |
| NAT-PMP's granted lifetime is ignored | The node renews every 30 s |
| Three repaired relays were still excluded after 60 s | A repeated exclusion lasts [up to 11 minutes](../../docs/monitor.md#path-probes), so that a dropper cannot return by pausing. The run was not repeated |
