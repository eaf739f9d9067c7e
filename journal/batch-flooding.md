# Colluders that flood batches

## Problem

A relay must bound its batch, and cannot tell a colluder's extra cell from an honest one. Any member could send to any first
hop, so about 40 cells per colluder and round overflowed every honest one. Only trees whose first hop colluded got through. With
six layers and 1,000 peers that named 2.7% of one-shot broadcasts, 9.1% if the colluders forwarded only a tenth, and 13.4% after
three failed bursts. If they forwarded nothing, 0 of 2,013 broadcasts were accepted.

## Wrong guesses

- **Dropping an overflowing batch whole.** It stops colluders from following a few honest cells among their own. It changed
  nothing (3.1% before and after), because it is just what the attack wants.
- **Depth.** With ten layers the flood still named 5.6% at 2,000 peers, with a p99 of 224 s. The attack needs no trace: a
  message that appears was sent by one of the few members whose cells were let through. That is over a bit per broadcast at any
  depth, so by that count a channel of 12 would name its sender among 50,000.
- **The monitor.** Flooded relays look like droppers, so it excluded 26% of the honest ones. Reports that name a flooder's
  cells can be forged by as many colluders as it takes to flood.
- **A sparse graph costs too much.** An estimate by hand, for 16 parents per relay and batches that are dropped whole, had
  ruled it out. With 64 parents and a random cut, neither the pile-up nor the loss of anonymity matters.

## Choice

Each parent may send to one public group of the next pool per round, with a limit per edge, and an overflowing batch loses a
random part. With the batches of 64 of that time, colluders can then add about 150 cells to a first hop's 64, and 100 to a later one's, of which 172 are kept.

| `flood`, ten layers, 2,000 peers, a tenth forwarded | Named | Accepted | p99 |
|---|---|---|---|
| Any parent, batches dropped whole | 5.6% | 1,203 of 1,465 | 224 s |
| Groups | 0.09% | 1,169 of 1,177 | 20 s |

The price: honest cells exceed an edge's limit 0.07% of the time while a fifth of the relays are excluded. And a trace no longer
ends at two honest relays, or at an honest first hop: it continues to 64 parents, or 768 senders. The estimators follow it, and
name 0.2% of channels of 32 at 4,000 peers when colluders relay.

## Other options

| Option | Why not |
|---|---|
| Random admission without groups | Colluders with 35 Mbit/s each outnumber honest cells several times |
| Private groups in layer 1, from the key that a sender shares with each relay | It hides the first hops, but needs 50,000 key agreements, and does nothing for later layers |
| Groups as sliding windows | The candidates behind k honest relays would grow only linearly in k |
| Signed, numbered cells, and proofs against those who reuse a number | A signature per hop, and cells within the quota can still converge on a tenth of a pool |
| Holding broadcasts back while batches are thin | Colluders refill the later layers. And a fifth of all reports of a flood may be lies |
| A blind token, or a zero-knowledge proof, per cell | A million tokens a second; or 21 proofs of 12 ms per node and second |

Colluders can still saturate the downlinks of a pool with plain traffic. No rule in the protocol can prevent that.
