# Open leads

Independent tests left these suspicions. Most come from reading alone. Their confirmed finds have a `bug-NAME.md` here, and most have a script in `test/repro`.

## Gossip

Measured:

- One outbound liar keeps the vote running: 55 probes/s instead of 14.
- If all wall clocks step by 30 s, all nodes are ready again after 10 to 14 s, against 3 to 4 s on 5e65a64.
- Once, at 4 nodes: after strict mode and a stop of all nodes, with a retention of 60 s, nodes that had missed nothing recorded a time gap. By reading, `finishReview` does that.
- Once: a joining desk with slow syncs reported `ready` 6 s before readers got any entry.
- With 30 tips a second in 220 channels, a desk whose link carries 1.6 times that still lacked 432 and 679 of about 1,350 tips after 130 s.
- With `fault_bound=0.4` and 5 of 13 relays killed, acceptance took 7 to 34 s.
- Nine members that send up to 27,000 bitmap deltas a second take a node to 70% of a core. No tip was late.

From reading:

- The comparison's cursors are in memory, so each restart lists the whole log from each of 32 candidates.
- Colluders can start the dial test every 10 s, and the vote at will, so their error probabilities add up.
- Four colluders among eight outbound links cause an expiry gap, which is 6% of the nodes at 20%. A forger can add a `blocked` gap for each of its own tags.
- `admitRecovery` charges each request, supplied or not, so invented keys may use up the headroom of honest recoveries.
- `provenUntil` is fixed at the proof, which comes early in a TCP outage. With few confirmed claims, the gap may end too early.
- `recordRemovalClaims` takes the false claims of refilled logs too, which can fail a returning desk's delivered tip.
- `handleAncestors` looks up unrequested keys without a limit. On a slow disk, one member may keep a quiet relay from answering probes.
- `getInboundLinkLimit` assumes 8 links per member. With the temporary link, they fit only while 56% of the relays run.
- `handleBodies` records no failure when a request that needs a token gets no body.
- One link that offers a roster and never supplies it keeps a desk busy while no other node has that roster.

## Renewed tips

From reading:

- A renewed tip that has failed can be resent for a successor with its passed hour. A cut downlink sets `IsUnsent` for a tip that has left.
- `FindFingerprint` searches all hours, so one old key file that is unreadable with its mirror should block all queries and renewed messages.
- `handleRuns` looks up only the announced hour, so a desk with the renewed version may get a needless gap when neighbors announce the expired one.
- After a backward step, a new gap that does not raise `MissedUntil` is ignored by the outbox.

## The outbox

- A sender's restart 1 s after it has stored a feed's next tip delays the resend of the failed one by 95 s. The wait was not traced.
- An open feed keeps failed tips until a successor is accepted, without a hard bound.
- Version 2 does not link pending tips to an ended channel. After the upgrade, closing it answers `pending_count: 0`, and an ended feed's tips take the anonymous queue once.

## The store and admission

- Within 10 minutes of a flash crowd, `sheddingCheck` ignores the next one until its average load recovers. Two crowds 130 s apart among 1,500 simulated peers lost nothing,
  but the median latency was 31 s with 304 busy, against 21 s with 538 on 5e65a64.
- Raising `max_broadcast_rate` does not end a strict mode, which can last 16 minutes.
- A transient `EIO` in `exchangeWithReserve` frees the erasure's reserve, and a restart forgets the feeds' limit.
- The reserve frees one inode, where retention needs two.

## Relays and anonymity

- With 45% inbound UDP loss at the directory, up to 2 of 16 relays were excluded in a single run.
- The lab's estimators named 0.5% in a run of [two neighbors that stop acceptances](bug-two-neighbors-stop-acceptance.md), where an independent one named 87 of 199 channels. It is in `test/repro/core/_batching_simulation`, and not adopted yet.
- Fewer than 4 colluding neighbors can set `hasLostHalf`, by reading.
- The prober keeps its proof of a majority across a change of the roster, by reading.
- Colluders can lower the estimate of the batch size from which a tag's arrivals are counted.

## The operator's tools

- With 3 of 7 relays down, a revocation stalled in 1 of 2 runs, until `recover --no-network`.
- A restored backup cannot connect if all relays have new keys, and a slow join moves about 100 MB.
- With 11 relays, the 1,000th member lowers `max_channel_length` from 3 to 1, which ends all open channels.
- `mapStoredRosters` takes 112 ms per call with three rosters of 50,000 members.

## The lab

- `late-acceptance.toml` is too small for a test of significance with one seed. A review asked to pool fixed seeds.
- Neither driver counts `blocked` gaps, so a needless one goes unnoticed.

## The web inbox

- A name can stay in the hidden field "New channel", by reading.

## Not run

No independent test has tried to break the fixes of inbound-limit-starves-desks, sequence-reused-after-growth, immediate-restart-ends-channel and new-channel-charged-for-earlier-outage, which need larger networks.

Link delay and power losses; spare links among over 80 nodes; a new token key during a flood; a suspended host; Safari; and the web inbox among 1,000 members.
