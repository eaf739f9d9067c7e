# An archive of a week, and backfill

## The problem

A study of d30afc45 calculated that the history lasts 73 minutes at the peak, so a desk that is off for 15 hours gets 8% of its tips, and that a
weekend never fits. Every relay stored the same full copy. A desk with a download budget never got what it had skipped. Both lost their
questions, and the retractions of stories that they had published.

[The manual](../docs/archive.md) describes the result.

## Options

These were compared on paper. Only the chosen ones were built.

| Decision | Chosen | Rejected, and why |
|---|---|---|
| Redundancy | 32 plain copies: 0.55 GB at each of 30,000 relays | An erasure code saves about two thirds of that. But a fragment cannot be checked against a checkpoint, so a forger is found only by trying subsets, and a repair downloads a whole range |
| A range | 4,096 positions, because a desk knows its gap in positions | A minute of listings makes expiry simpler. But a desk must then ask for each of 10,080 minutes even in an idle network, and cannot check "empty" on its own |
| The open range | Holders write incomplete pieces | Archiving only closed ranges loses every tip of a network with under 256 tips per history |
| Holders | Rendezvous hashing by the member's index | A ring needs a sorted table per roster. The roster's seed changes every hour, and a relay can choose its key |
| Proof | The checkpoints' signatures, with the operator-signed epoch in the piece, and the history hash as an anchor | The hash alone makes a repair walk through up to 8 GB of checkpoints, ends at the first lost range, and does not cover the times. Signatures alone let retired keys forge. A Merkle tree in the header would be best, and needs a migration of the chain |
| Transport | One TLS connection per piece, with credit per chunk | Frames on gossip's links would put megabyte reads and hashes under the core's mutex, and holders are not neighbors |
| The desk's store | The watches' kept tips | A second log would give streams and search for free, but also a second index of amendments |

The archive is a second state machine with a mutex of its own. Its storage can therefore simply block, and the node's core gained one method.

## Measurements

**Rate.** Ten real relays on two cores, of which two never answered the desks and one was down, held 9,001 tips of 4,096 bytes. Each desk ran once, in an otherwise idle network.

| The desk's limit | Payload | Share |
|---|---|---|
| A budget of 2 Mbit/s | 1.77 Mbit/s | 88% |
| A budget of 5 Mbit/s | 4.32 Mbit/s | 86% |
| None | 38.6 Mbit/s, in a run of under 8 s | |

**CPU time.** In `treecast-lab cost --nodes 12 --duration 45s`, each relay holds half of all tips. The archive had 1.9% of the samples of `perf`, nearly
all for writing pieces, and its idle work 0.05% without the wake-up. Among 50,000 relays, each holds 0.06% of the tips and ticks once a second.

**The peak.** In `scenarios/backfill.toml`, a tenth of the desks backfill at the peak load, 4% of the peers vanish, and 20% drop, withhold or forge. Each row is one
pair of runs with one seed. Every backfill was complete, and no tip was lost or late. The second row has an absence of 150 s instead of 40 s, and measures from 170 to 200 s.

| Peers, seed | p99 of the last phase: with, and without the archive | Least honest copies at the end | A desk's mean rate, of 10 to 25 Mbit/s |
|---|---|---|---|
| 3,000, 5801 | 5.76 s, 5.76 s | 19 | 1.4 Mbit/s |
| 600, 5802 | 8.83 s, 8.88 s | 20 | 9.8 Mbit/s |

The first row is a weak test of the p99, because its 300 desks lack the same two ranges, so only 2% of the relays serve, and they limit the rate. In the second,
backfill takes about 1.1 Mbit/s per honest relay. That is what a tenth of 50,000 desks at 10 Mbit/s would take once they have dispersed. An earlier pair among 1,000 peers,
before stripes, gave 8.87 and 8.74 s.

**50,000 relays.** The real assignment of a week's 29,532 ranges, with 15,000 random relays faulty and 2,000 consecutive ones gone, left every range at least 10 holders.
Each relay held 4 to 39 ranges, which is at most 0.7 GB. Finding a relay's own ranges after a new roster takes up to 56 ms.

## Wrong guesses

- A full archive first kept 8 copies of each range. In the calculation above, some range had no honest holder among its first 8, as 1.5e-4 per range predicts. It now keeps 16.
- The first version only paused its writes on a full disk, so that another program could not make it delete the archive. But a relay whose disk fits its log
  would have stopped confirming checkpoints once its pieces had taken the rest. It now evicts.
- Gaps are read from the stored progress. With the one in memory, a crash would lose deliveries that the archive had already counted as done.

## What remains

- A crowd that returns together asks the same 32 holders first. It disperses only by failing there. By calculation from the first row, 5,000 desks need about an hour to pass the newest range.
- A desk keeps all desks' replies, because it has no secret. That can exceed `kept_size` long before its own matches do.
- No holder audits another, or reads its own pieces unasked.
