# Reading without UDP

## Problem

A desk whose firewall blocks UDP could neither send nor read, although `join` said that it did both, and could even make it an outbound relay.
Tips, checkpoints, rosters and the archive already travel by TCP. Only the probes were missing, without which a node has no network time, opens no link, and proves no majority.

## Options

| Option | Why not, or why |
|---|---|
| Take the time and the majority from the neighbors | After a partition all neighbors are on the node's side, and eight clocks are too few against 20% of liars. |
| Take the time from the checkpoints | A directory or a neighbor could replay old ones, and nothing would show that the log is complete. |
| Probe each relay on its own TCP connection | No intermediary, but 128 connections for the panel and up to 350 handshakes for a proof. Every desk would start those in an overload. |
| Carry the probes on the gossip links | Links need network time first, and are replaced whenever a majority returns. |
| **Send each probe through four proxies** | Chosen. Replies through a gateway already had an end-to-end tag, so only the route is new. |

None but the last was built.

## Decisions

**A second prober instead of a mode.** The direct prober keeps running, with its own estimate of the time, so the test for "UDP works again" is the ordinary majority test.
A desk that gets a tenth of its replies is covered too.

**Every probe passes all proxies.** With one at random, each colluding or offline proxy would remove its share of the replies, and a proof needs about 60% where the fault bound leaves 65%.
Four proxies all collude once in 400 draws. They can then deny readiness for 4 s, or shift the clock by [about 1 s](review-of-the-packet-cuts.md) for 2 minutes. They cannot forge a time, a majority or a relay's synced height.
The desk sends at least 32 probes a second, and no cover.

**Only silence and age replace a proxy.** A count of replies would let a colluder evict the honest ones by repeating its own.

**The proxied prober must be better for 2 s while direct probes fail.** It starts with large batches, so after a short outage it has its proof first, and every such outage would end in a false `udp_blocked`.

**Anonymous tips do not go by TCP.** A desk's root cells would then reach only its proxies, or need 36 further connections whose stalls depend on one another. Either makes its trees differ from all others,
and no estimator covers that. Public tips need nothing new: their node offers them on its links.

**`join` tests UDP at the operator's node.** The service's own port may be open only for TCP, so a test there would have failed for every desk of an existing network.

## Measured

Simulated among 400 desks, with half of the honest ones behind NAT and 20% dropping (seed 5741). A desk that started without UDP was ready after about 6 s.
A running one lost its majority about 3 s after the block, was ready again 6 s later, and had returned to UDP 4 to 10 s after the block's end.
`udp-blocked.toml` with seed 5742 had no lost, late, repeated or reordered tip in 298,528 deliveries. It refused 60 of 1,049 tips.

## Wrong guesses

- Directories were first denied proxies, like the operator's node. One that restarted without UDP then broke P1 in the simulator, because it is a desk too. Only its monitoring needs UDP.
- We assumed that a node which is not ready sends no cover. It does, so a blocked desk would have sent 0.7 Mbit/s into its firewall for ever. Its relay now stops.
- The operator's node does not run before the first roster, so the first three relays were told that UDP is blocked. It now answers while it waits.
- A proxy first passed on every reply with a valid route. One relay could then use up the 600 packets a second that a desk reads from each honest proxy. An independent review found that, and a proxy now passes one reply for each probe.

## Limits

- A relay without UDP counts as absent. It stays in the majorities until it is a standby, which takes 3 hours for a new one unless an eighth of the relays are absent.
- A desk whose firewall also blocks TCP to the relays' ports, or inspects TLS, still cannot read.
