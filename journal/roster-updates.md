# Roster updates

## The problem

All nodes must change pools in the same round. A node that keeps the old ones loses its cells, and the few that arrive
name it as their sender. At 50,000 members a roster has 6.3 MB, the core does no I/O, and 20% of neighbors may lie.

## Knowing that an update exists

| Option | Verdict |
|---|---|
| Believe the serial in a neighbor's status | Not built. One liar stops a node from sending, or makes it download megabytes of garbage |
| Believe a quorum of outbound neighbors | Not built. Colluders who advertise the old serial keep some nodes sending over old pools |
| Sign the header and a digest of the members | Chosen. A 278-byte certificate proves the serial, the size and the activation round |

A certificate is offered only by a node that holds the roster. If the operator's only copy is on a node that then dies,
just that node's neighbors become stale. The remaining risk is an update given to a colluder alone: it can spread the
certificate and withhold the entries, which stops senders until the operator publishes it elsewhere. Anonymity ranks
above latency, so this is accepted.

The first offer leaves with a link's first status. If it waited for the neighbor's serial, a node that had been offline could
become ready one round trip before it learned that it was stale.

## Transfer

The whole roster was rejected by arithmetic, not by measurement: 6.3 MB through the roughly 9 Mbit/s that peak gossip leaves of
a 20 Mbit/s uplink is over 5 s per copy, and 50,000 nodes need 16 doublings. A byte-wise difference fails too, because an entry
holds its relay rank and one revocation shifts every later rank. So chunks carry entries without ranks and omit the equal ones. The
whole roster is the same format with nothing omitted.

A download starts from the first member again when it moves to another neighbor. If it resumed, one false chunk followed by a
stall would be blamed on the next neighbor.

Time from the issue of a new seed at 3 nodes to its installation, over the honest online peers that were not kept from it.
`scenarios/stale-roster.toml` with a warm-up of 8 s, seed 1, one run each. The colluders only refused roster requests in the last row, and behaved
honestly in the others. The update is issued 1 s before the load starts.

| Peers | p50 | p99 | Max |
|---|---|---|---|
| 2,000 | 0.36 s | 0.52 s | 0.72 s |
| 10,000 | 0.44 s | 0.61 s | 1.01 s |
| 50,000 | 0.54 s | 0.70 s | 1.01 s |
| 2,000, 20% offer and then stall | 0.40 s | 6.9 s | Over 16 s, when the run ended |

The scenario's lead of 6 s is therefore ample without stalling, and each staller adds the 3 s timeout. A neighbor that sends
full chunks just within the timeout can hold a download for 98 chunks, or 5 minutes. A minimum rate would cut that, but an honest
neighbor that serves 16 whole rosters at once is almost as slow. The manual asks for a long lead instead.

The first version gave each link a fixed credit of four downloads. A node with a full disk would use it up on every link, and then
wait for link rotation. The credit is now renewed every 5 s.

## Switching

The relay keeps a schedule and a codec per roster and selects them by a cell's round. `TestUpdatesLoseNoCell` shows that two updates
drop no more cells than a run without any. Everything else switches when the activation round starts.

With one pending roster, a later update could replace it or wait. Always replacing splits the network between the two activation
rounds, and always waiting lets one mistyped round block all updates. So it replaces exactly if its round is not later.

The whole scenario at 2,000 peers, with its dropping adversary, seed 1, one run each:

| | Lost, late | Busy | Submit to 99%: p50 | p99 |
|---|---|---|---|---|
| Without the fault | 0, 0 | 10 of 1,015 | 5.7 s | 17.9 s |
| 4% stale for 15 s | 0, 0 | 43 of 999 | 5.9 s | 24.9 s |

Stale peers refuse submissions, hold their pending broadcasts, and count as 4% more faulty relays.

## Files

A mapped `roster_file` that is overwritten with `cp` changes under the node, unverified, or raises SIGBUS. So the node maps only copies in
its data directory. The price is that the nodes of one host no longer share the roster's pages: 6.3 MB of page cache each at 50,000 members.

Handshakes, batches and downloads all refer to rosters. Instead of counting those references, a mapping is released by a cleanup when its
`Roster` is unreachable, and the accessors keep the receiver alive.

## Not measured

Updates that change many entries, and the whole-roster fallback, under load. The largest tested download has three chunks.

## Rules that later bugs added

A node refuses a roster that has a bad signature, no higher serial, fewer entries or another fixed parameter, and one from a recovery that started from an older roster than its own.
It logs the reason, and counts it in `rosters_refused`. If only the number of entries differs, it reopens with the join service's roster. A stale node asks that service too.
If network time steps back to well before a roster's activation, the node returns to the preceding roster after about 2 minutes. A new signing key's first roster names that serial in the extension 0x0101.
