# Open leads

Independent tests of 5e65a64 and of the fixes that followed it left these suspicions. Most come from reading alone, and a later fix may already cover some.
Their confirmed finds have a `bug-NAME.md` here and a script in `test/repro`.

## Clocks and expiry

1. With 45% inbound UDP loss at the directory, `hop_success` fell to 0.76, bursts grew to 3, and up to 2 of 16 relays were excluded. One relay had a
   saturated uplink in that single run, so the exclusions are not attributed.
2. `Inbox.Expire` waits for a settled clock. After a restart, an orphan whose predecessor had expired waited 80 to 100 s longer (seen once). A desk that
   restarts just before the hour may therefore be late for an accepted tip, unless a repair skips the predecessor.
3. Read only: after a backward step that exceeds the retention, a stored `MissedUntil` exceeds each new `SubmittedAt`, so `readLogState` should fail
   delivered tips. A future `RemovedUntil` should end channels at each start.
4. Read only: `Relay.Tick` reopens used rounds after a backward step of over a minute, which a cut-off relay takes from its neighbors. That may allow replays (E11).
5. Read only: `handleListing`, and at 0f05cfe `offerListedKeys`, also skip expired keys without a gap.
6. **Not run:** spare links among 142 nodes, `refusedHolders`, `prepareBurst`, the backward repair, a new token key in a flood, and `floodEvidenceTimeout`.

## Gossip

Measured:

- One outbound liar keeps the vote running: 55 probes/s instead of 14. By the code, the comparison pauses during each vote.
- A member that keeps the orphan set full (2 batches of 1,024 per 10.25 s) delayed a tip that needed a skip by 0 to 26 s in 7 runs. The longest ended when the mock broke the stream window. `declineBlockedQueues` would drop such a tip after 38 s without a gap.
- A relay that restarts just after writing a key file, with 3 ms per read of it, was still `catching_up` after 100 s. One run each; 5e65a64 too.

From reading only:

- The cursors are in memory, so each restart lists the whole log from each of 32 candidates, oldest first.
- Messages that the comparison recovers, or rejects behind a channel gap, count in `recordLoad`. A large recovery can start strict mode, and `floodCooldown` then refuses the rest of a single holder's messages for 16 minutes.
- `readListing` needs 4 or 5 cached blocks at once, of 32 to 64. Many desks that list from one relay may evict each other's blocks.
- Colluders can start the dial test every 10 s, and the vote at will, so their error probabilities per run add up.

Not run: catch-up at peak load on a limited downlink, the inbound limit with few relays, and the dial test.

## Fault campaigns

- A returning node records several time gaps for one absence: up to five in 24 s, on both builds. The later ones cover times that were still retained at its return,
  so they may be needless. Both checkers allow them.
- In a TCP partition, a minority node that had restarted or whose UDP had healed stored submissions again for about 2 s. None was accepted; with resets they may be.
- Read only: `arrivalCount` is not stored, so each restart also gives a retried one-shot tip new unmerged bursts (e206656).
- Read only: if root creates the nonce file with the documented `echo`, a node of another user cannot open it for writing, and every write of the outbox fails.
- Read only: `offerUnlisted` offers at most 1,024 entries, and `comparedUntil` then passes the rest.

## The repairs of gossip, the operator and the store

- Measured: if all wall clocks step by 30 s, all nodes are ready again after 10 to 14 s, against 3 to 4 s on 5e65a64 (8 steps each). They are `catching_up` and answer busy meanwhile.
- Nodes of 5e65a64 on a devnet that the new program generated were not ready within 90 s, it appears (one set-up failure; not examined).
- By reading: four colluders among eight outbound links still cause an expiry gap, which is 6% of the nodes at 20%.
- By reading: `offerUnlisted` ends a pass after `MaxAncestorCount` entries, without `isIncomplete`.
- By reading: a mirror's blocks are not verified while the key file is intact, and one with unreadable fence pointers is never replaced.

Only read: indexed channel gaps, the reconnection fix, `findNearby`, parity and the watermark's replacement. f0828aa was not read.

## The outbox

- After the upgrade, `DELETE` of a channel that 5e65a64 had exhausted answered `pending_count: 0` while its 3 tips were pending. Version 2 does not store that link.

- `deferStaleBroadcasts` runs only when the node becomes ready. A tip whose hour passes at a ready node (`NoTreeReason`, or a wait for a token) is neither deferred nor withheld.
- A tip that is pending at its channel's closure and fails afterwards keeps its ID and tag for 24 hours, and no request erases them.
- `CloseChannel` of an evicted name erases no records.
- A write between two ticks stores the log's present end with the previous tick's `currentUntil`. If retention then removes that last entry of a quiet small network, a crash may end the channels.
- An ended feed's pending tips in a version 2 file lose `IsPublic`, and so take the anonymous queue once.
- `isWithheld` is not stored, so a restart drops the warning `broadcast_withheld`.

## The store and admission

- Bad pages in both a sealed segment and its index prevent the start while their keys are unflushed (`load`, `visitSummaries`; 2 of 2, no saved script). The documents name only the end of the log.
- By reading: after a step of up to 60 s, `activateRoster` runs without synchronization once `localActivationDelay` has passed, so a relay can activate a roster early and cannot undo that.
- By reading: an unreadable watermark gives `LostUntil` 0 and is never rewritten, so one bad sector hides every later erasure.
- By reading: within 10 minutes of an honest flash crowd, `sheddingCheck` ignores the next one until its average load recovers. The simulation below did not show harm from that.
- Simulator, one seed, 1,500 peers, `max_broadcast_rate` 20, bursts of 60% and 90% 130 s apart: 538 busy and 34 pending at 5e65a64, but 337 and 368 at fa6d4ed. With the old meter.go it is 345 and 579, so the cause is elsewhere.

## Anonymity

- Long retries. At 237dba4, `selective` without a directory got 41 bursts per tip in 340 s with no slowdown, and named 2.2% (1.2 to 3.9).
  Colluders can lower the batch-size estimate from which arrivals are counted. After e206656, `many-retries.toml --failed-bursts 55` did not finish in time.
- The cap silently overrides `min_copy_count`: fanout 2,1,1,1,1,3 gets one round per window, and one leaf gets one copy. An upgraded roster of such a shape keeps its `max_channel_length`.
- The cause of the tripled busy answers after a warm-up of 5 s was not traced.

## The operator's tools

- A `join` immediately after `rotate-signing-key`, with an invitation issued after it, failed with "its signing key is retired" (once, and
  twice at af2084a). By reading, the service reloads its certificate only at its next poll of the registry, within 250 ms.

- `publishChanges` (operator/serve.go): if only the directory sync of `roster.bin` fails, the retry returns `errUnchanged` and `publication.newest`
  stays old. Joining desks then wait until the next roster.
- `desk.Join` alone sets `join_min_serial`, so a running desk accepts a retired signing key as the join service indefinitely.
- `keyWatcher` takes a new desk's clock offset at its last check-in. A later step of the host's clock moves the key change by as much.
- `join --port` leaves an explicit `listen_address` at the old port.
- `normalizeName` uses `ToLower`, so names that differ in a final sigma or in ß and SS are two desks, and an import can invite a revoked one again.
- `Identify` deletes the placeholder's record with its invitation or completed join.
- A roster that reached only a joining desk before the operator's host was lost can spread from that desk after `recover`.
- `Backup` holds the registry's lock while it writes, so a hanging destination blocks `revoke` and publication.

## The operator's fixes

The new `revoke` beside a service of 5e65a64 waits 60 s and exits with 1, "has no effect ... no link to the network", although the desk is revoked. The old status lacks `connected`.

- A snapshot from before the first roster sets `isFirstRun`, admits without contact, and refuses real members' keys.
- `checkRegistryIsCurrent` passes if `newest` is nil, as with a damaged `roster.bin` and an erased `data_dir`.
- `fetchNewerRoster` overwrites `roster_file` without `CheckUpdate`, so a restart may adopt a roster that the running core refused.
- `mapStoredRosters` now reads and verifies every roster at each call, which is several files of 6 MB among 50,000 members.
- Header detection and corrections in imports, and ignored overrides, were only read.

## The clients

- Once retention has removed every tip, the page says "No tips yet" below the "Deleted" row (`renderEnd`).
- `send --channel a --channel b` silently uses b, whereas the API refuses a repeated parameter.

- `storeTip` repeats after any refusal of a repeat. Closing the channel during "Saving", as after a restart, should make the next repeat open the name again.
- "Edit again" does not restore the tip's channel, so it is sent in whichever is selected by then.
- One 429 from `NewWaitingHandler` ends `View.follow`; the page should later say "Connected" and show no new tips. Check this with the fix of `waiting_node_denies_stored_tip`.
- A thread that was hidden for 60 s gets no new parts until "Show the newest" is pressed.
- A repeated idempotency key ignores a changed `last`, `public` or `unlimited`, so `--last` can succeed without ending the channel.
- `tail` flushes its backlog every 64 KiB and handles no signal, so an interrupt can leave a line with a valid cursor and part of its payload.
- `StoreSubmission` measures its interval with Go's monotonic clock, which stops while a Linux host is suspended.
- Not tested: the expiry of a link or login, other browsers, host suspension, and the page among 1,000 members. The Go client was only read, and run through `send`.

## The clients' fixes

- After a restart, a third use of a stolen login code gets "the link has expired" (observed), without the advice to change `api_token`.
- The proof names no address. If `api_address` moves, or a URL with `localhost` resolves to the other loopback address, a listener there can forward the running node's proof to the Go client.
- The Go client cannot use a proxy that closes each connection, and reports a refused `Host` as a node of an earlier release.
- At a node that waits over 110 s for its new key, the page ends with "may have been sent" for a tip that was never stored. `StoreSubmission` answers busy in that case.
- The files of expired sessions, whose names show when the inbox was opened, stay until the next login.
