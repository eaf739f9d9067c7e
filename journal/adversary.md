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

## Positive controls

These are the results of the files in `scenarios/controls`, each of which weakens a network of 128 peers for one
estimator. A blind guess names 1%. Most figures were measured on the first release's protocol.
`go test ./internal/lab/adversary/experiment -run PositiveControls -v` prints the present ones.

| File | Weakness | Estimator | Named (95% interval) |
|---|---|---|---|
| `self-release` | Senders gossip their own messages directly | `first_spy` | 87% (81 to 92) |
| `short-tree` | Two layers, so that whole paths collude | `adversarial_path` | 47% (39 to 56) |
| `wide-tree` | A complete ternary tree, whose wide layers nearly always have a colluder | `shared_layer` | 37% (29 to 46) |
| `no-mixing` | Batches of about one cell | `crossing` | 19% (13 to 26) |
| `many-retries` | A shallow tree, and four bursts of each broadcast fail | `retry_intersection` | 39% (31 to 48) |
| `long-channels` | A shallow tree, and channels of 12 | `channel_intersection` | 24% (15 to 37) |
| `no-cover` | Only real senders emit trees | `combined` | 20% (13 to 31) |
| `single-path` | One first hop, which colluders drop, and channels of 16 | `drop_pattern` | 16% (8 to 28) |
| `heavy-churn` | Channels of 24 while peers come and go within seconds | `uptime` | 13% (9 to 20) |
| `short-deadline` | A retry deadline inside the spread of gossip, and channels of 16 | `retry_deadline` | 57% (42 to 71) |
| `stop-on-arrival` | Senders stop when their message comes back, in channels of 12 | `stop_time` | 36% (22 to 54) |
| `continue-on-arrival` | A channel of 16 continues when its previous message comes back | `continuation_time` | 28% (16 to 43) |
| `leave-on-accept` | Senders shut down as soon as their broadcast is accepted | `crash_time` | 13% (7 to 25) |
| `never-pull` | Senders never request their own messages, in channels of 16 | `never_pull` | 38% (26 to 52) |
| `late-messages` | One first hop, which colluders drop, and channels of 8 on a timer | `missed_attempt` | 42% (30 to 55) |
| `split-views` | A directory that has stolen another one's key splits every round | `split_view` | 66% (53 to 77) |
| `late-acceptance` | Channels of 8 continue on acceptance, and one neighbor can fail a check | `late_acceptance` | 11% (9 to 13) over 12 seeds (`-run PooledSeeds`) |
| `late-acceptance-warm` | The same with more channels, in a network that has warmed up | `late_acceptance` | 17% (14 to 22) |
| `stopped-acceptance` | The same with marks that stop most acceptances | `mark_ends` | 24% (17 to 33), and `late_acceptance` 21% |
| `small-groups` | Five groups of senders and two layers. Colluding first hops drop, so only the groups give evidence | `channel_intersection` | 97% (88 to 99) |
| `frequent-sender` | A few peers send most broadcasts | `frequent_sender` | 43% (36 to 50) |
| `counted-copies` | Two separate root copies, of which first hops drop some, and channels of 32 | `root_copies` | 95% (78 to 99) |
| `signed-hour` | A quarter of the tips wait for an hour at their senders, and so small a network does not defer them | `signed_hour` | 14% (10 to 20) |
| `stopping-desks` | Among 64 peers, most desks stop during their channel of 12 | `silent_end` | 49% (39 to 58) |
| `busiest-sender` | Among 64 peers, one desk sends most single tips | `busiest_sender` | 64% (60 to 68) |
| `linked-tips` | Series of 6 single tips, and so small a network has no windows for them | `linked_tips` | 16% of 45 series |
| `parallel-trees` | Unlimited channels use all trees of a desk with a raised tree rate | `tree_rate` | 20% (14 to 28) |
| `long-bursts` | Four bursts for each single tip, and so small a network does not go on in windows | `arrival_pattern` | 40% (31 to 50) |

The controls for windows are judged by their evidence per broadcast (`-run WindowControls`).

| File | Weakness | Estimator | Nats |
|---|---|---|---|
| `short-window` | Windows of 2 rounds with 1 or 2 copies | `failed_windows` | 0.11 |
| `late-merge` | The merge relay is the parent of the leaves, and windows have 4 rounds | `window_drops` | 0.04 |
| `short-stem` | Three layers before the merge | `channel_intersection` | 0.22 |
| `early-thinning` | Cover ends from the first layer on | `cover_ends` | 0.06 |
| `missed-ticks` | Desks skip ticks while they are down, and so small a network does not charge that | `missed_tick` | 0.13 |
| `no-cover-windows` | Cover has no delayed copies | `delayed_copies` | 0.07 |
| `spared-suspects` | Windows of one copy, on a known timer (`-run SparingFirstHops`) | `failed_windows` | 0.09; 0.07 if adaptive; 0.03 if first hops drop everything |
