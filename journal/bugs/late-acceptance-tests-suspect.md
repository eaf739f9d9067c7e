# Partly open: colluders could test a suspect by delaying its acceptance

The [study of acceptance timing](../acceptance-timing.md) left this. If a channel continues on each acceptance, colluding neighbors that deny a node its evidence
for over 7 s see whether the channel pauses. That was possible at 0.4% of the nodes in 2 minutes, so it names fewer senders than P4 allows.

**Cause.** An acceptance needs the neighbors' evidence, and P1 forbids reporting it without.

**Built and removed:** ending a channel whose tip is accepted after its second check. Each cell is one simulator run under `postpone`, with the named share, the upper
end of its 95% interval, and the submissions that found their channel ended.

| Network | Unchanged | With the rule |
|---|---|---|
| 1,000 peers with churn, marks of 20 s | 1.3% (3.0); 10 of 3,541 | 1.8% (3.7); 16 |
| 128 peers that one neighbor can delay, marks of 10 s | 2.6% (6.4); 0 of 1,395 | 2.5% (6.8); 308 |

The rule protected nobody. A wrong suspect ends nothing, so colluders have as many tests, and the right one ends the channel, which is a clearer sign than a pause.
These colluders mark at random; none that aims at one channel is scripted. Hiding a longer time would slow every acceptance, and a longer denial would still show.

Asking further relays for evidence only while a tip is pending was rejected on paper, because those relays would see who is sending.

**Proof that the leak cannot be 0.** Take any time H after the release. With some probability, all relays from which the node has asked for evidence by then collude.
They can answer as they would if the tip had reached nobody else, and P1 forbids an acceptance in that case. So for every H, they can sometimes move the acceptance beyond H.
Only asking more relays than the fault bound, for every tip of the network, avoids that. A design can merely keep the probability below P4's 5%, as [the present one does](#delayed-acceptances).

[One neighbor sufficed for single tips](one-neighbor-names-series.md), which is fixed.

A client that submits on a timer, or without waiting, is not affected.

**Narrowed by checkpoints.** The directories now ask the relays for everyone, and one honest link supplies their checkpoint. Colluders need all of a node's links, which is 0.2^8 = 3·10⁻⁶ for the outbound ones alone,
and each late checkpoint costs the channel a bit. A series of single tips has no budget to charge. The tests are `TestNeighborsCannotMoveTheAcceptanceWithinTheEffectDelay` and `TestLateCheckpointsAreChargedUnlessTheNodeOrTheDirectoriesWereDown`.
The expected failure is `TestNeighborsCannotMoveTheAcceptanceOfASingleTip`.

## Delayed acceptances

These runs precede checkpoints. `anonymity/batched-frames` has channels of 9 among 1,000 peers that continue on acceptance. Each row is one run with seed 4103, and the first three have 422 channels at commit 4d81d95.

| Colluding neighbors | `--behavior-count`, `--behavior-probability` | Named |
|---|---|---|
| Send their frames in batches | 1024, 0.9 | 0.5% (1.7) |
| Freeze their acknowledgements | 2048, 0.8 | 0.7% (2.1) |
| Fall silent and close their links | 48, 0.3 | 0.5% (1.7) |
| Send batches to a broken build, [whose waits for silent links add up](../../journal/bugs/two-neighbors-stop-acceptance.md); 181 channels | 1024, 0.9 | **34%** (41) |
