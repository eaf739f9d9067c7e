# Colluders that flood batches: unsolved

## Problem

A relay must bound its batch, and cannot tell a colluder's extra cell from an honest one. At 50,000 members, about 40 cells
per colluder and round overflow every honest first-layer batch. Only trees whose first hop colludes then get through, which
is the hop that matters most. If the colluders forward nothing either, nothing is delivered: 0 of 2,013 broadcasts were
accepted at 1,000 peers. They stay pending, so no promise of delivery is broken, but [anonymity](../docs/results.md) is.

## Tried

**Dropping an overflowing batch whole.** Kept, because it removes one attack outright: colluders can no longer leave a few
honest cells among their own and follow them. It did not change the figure for the `flood` behavior (3.1% of one-shot
broadcasts before and after, at 2,000 peers), which fills the batch before any honest cell arrives.

## Considered, with the reason against

| Option | Why it is not enough |
|---|---|
| Random instead of first-come admission | Colluders with 35 Mbit/s each can still outnumber honest cells several times |
| A private quota in layer 1: a sender may use a relay only if a hash of their shared key and the round is small | It works there, and hides the first hops. But colluders on duty can fabricate cells for the next layer: 234 parents × 12 cells against a limit of 396 |
| A public sparse graph between layers, with a limit per edge | It bounds the flood. By hand, with 16 edges and 14 cells each, fabricated cells pile up along honest relays and cost 13 to 20% per hop, which doubles the attempts. The graph also lets colluders cross two honest relays at once |
| Holding broadcasts back while batches are thin | Colluders can refill the later layers with fabricated cells, so it would only defeat the behavior as written |
| A blind token per cell | A million tokens a second; an issuer signs about 300 per core |
| A zero-knowledge proof of quota per cell | 21 proofs to check per node and second, at about 12 ms each |

## Most promising

Parents are authenticated, and a flooder sends several times what any honest relay may. No single child sees that, but a
monitor that adds up reports from overflowed batches would, and could leave the flooder out of the pools. Those reports name
only parents of cells that were dropped. Until then the retry backoff is the only limit on what a sustained flood exposes.
