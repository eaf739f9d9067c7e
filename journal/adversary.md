# The adversary's log, estimators and behaviors

## Problem

P4 rested on an abstract model with one estimator. It had to be measured on the real node code, by an adversary that tries
to win and cannot reach the truth, at up to 50,000 peers.

## Results

Shape 3,1,1,1,1,2, batches of 128, 20% colluding, 10% offline, seed 1, 2,000 peers. Percent named, with 95% intervals.
The commands are `treecast-lab matrix` with `one-shot.toml`, `retry-leakage.toml` and `channels.toml`.

| Behavior | One-shot | Three failed bursts | Channel of 3 | of 8 | of 16 |
|---|---|---|---|---|---|
| `drop` | 0.1 (0.0 to 0.4) | | | | |
| `mark` | 0.5 (0.2 to 0.9) | | | | |
| `relay` | 0.6 (0.3 to 1.0) | | | | |
| `raise` | 0.8 (0.5 to 1.2) | | | | |
| `reveal` | 0.9 (0.6 to 1.4) | | | | |
| `selective` | 0.9 (0.6 to 1.4) | 2.5 (1.7 to 3.7) | 1.8 (1.1 to 2.9) | 4.6 (3.0 to 7.2) | 7.7 (5.4 to 10.8) |
| `flood` | 3.1 (2.4 to 4.0) | **13.0** (11.0 to 15.3) | **16.6** (14.3 to 19.1) | 75.5 | 100 |
| `flood`, forwarding 0.3 | 4.6 (3.7 to 5.6) | | | | |
| `flood`, forwarding 0.1 | **8.0** (6.8 to 9.5) | | | | |

The one-shot column predates the last changes to `uptime` and `retry_deadline`. At 10,000 peers `selective` names 1.2% (0.8 to
1.8) of one-shot broadcasts. Each step alone, in that run: `shared_layer` 0.14%, `crossing` 0.82%, `retry_intersection` 1.20%,
and nothing more from drops, uptime or deadlines. With `--fanout 3,3,3,3`, 1,000 peers and `relay`, 39.6% are named; the model
gives 36% with half of the honest leaves revealed.

**Flooding broke P4 and liveness.** A relay admitted cells in order of arrival up to three times its mean batch, opened the
batch a round early, and limited only each parent. Any member may be a first-layer parent, so about 40 cells per colluder and
round filled every honest first-layer batch before an honest sender emitted. Every surviving copy then began at a
colluder, mixes were a fifth of their size, and each attempt halved the suspects by who had a colluding first hop. Forwarding
nothing, colluders let 0 of 2,013 broadcasts through at 1,000 peers. The model's `selective` is therefore no upper bound
while honest batches can be emptied.

## Options

| Question | Options | Choice |
|---|---|---|
| Gossip log | A record per delivery at a colluder: 100 M records at peak, and only the first announcer. Or the earliest announcement per message and peer: 2.4 GB at peak | The second. A minimum commutes, so colluders share one table and the result is deterministic, and it gives every peer's arrival time |
| Where to record | Between behavior and core, or around the whole colluder | Around it: crossing needs the cells that were really sent |
| Failed bursts | Hide the arrival from the sender, or discard at the leaves | At the leaves. A burst that really fails shows no honest leaf in gossip |
| Best combination | Sum all evidence, or only what holds for the product | Only that. Evidence for an absent flaw misleads: adding crash times lowered 1.15% to 0.39% |
| Real processes | Write at exit, or append twice a second | Append, because the runner kills its processes |

At 10,000 peers (1.5 M cells, 2,091 messages) the estimators take 1.8 s on 8 cores, and the export is 396 MB.

The traces are calibrated: in that run the probabilities given to true senders sum to 5.0, and 4.6 is expected from the
squares of all probabilities. A trace reaches the true sender of 15% of broadcasts; the batches hide the rest of them.

Reweighting that run as if senders followed a known Zipf 0.5 law raises 1.15% to 1.66%. `frequent_sender` cannot learn the
law within a minute, but a real adversary has months.

## Wrong guesses

- **`raise` was expected to beat `selective`.** Bursts of 3 need nearly full dropping, which costs more traces than the third
  attempt adds. `selective` reaches bursts of 2, which is why it stays near half of the model's 4.96% for retried broadcasts.
- **`reveal` and `mark` gain nothing measurable.** An honest leaf almost always releases first, and a sender has two more copies.
- **Peers that no colluder heard had no score in `retry_deadline`,** while all others could only lose points. They now get the
  mean likelihood.
- **Two controls scored 0, for three further reasons.** Churn ends with the last phase, before the channels do. A node
  decides again after each retry delay, so a very short delay cancels the retry before its round. And with rounds shorter than
  an announcement interval, several rounds counted as a message's first release.
