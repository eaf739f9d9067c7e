# The joint attacker sets the leak budget

All figures are calculated unless they are marked as simulated. *Lengths* are the tips of a conversation among 50,000 / 1,000 desks.

## The problem

The budget of d30afc45 scored traces apart from drops, and nodes used a closed form with 16 constants fitted to one tree. A study of
that commit added both kinds of evidence to one score, and got 28 / 16 where nodes permitted 45 / 15. One-round trees were about to replace the
tree that the constants were fitted to, and their own parameters were not settled.

## One model, which nodes run

| Option | Result |
|---|---|
| Refit the closed form | Not built. Each change of a parameter needs a new fit, and its margin costs about as much as a layer. |
| Run the study's model in the node | It took about 7 s of CPU time per case, mostly to sample 1,000 channels. |
| Bound the named share by a Neyman-Pearson test with one guess on average | A proof, but 21.9 / 10.9 where sampling gave 23.3 / 16.1. |
| Treat all suspects' scores as independent | 23.6 / 12.4. Small networks are named by rare outcomes, on which all scores depend. |
| **The same, averaged over the number of rare outcomes** | 37.1 / 14.7 where sampling gave 37.5 / 15.0, on a later tree. It takes 4 ms, and has no fitted constant. |

The last one is package `format/leak`. A roster evaluates it for five shares of left-out relays, in about 20 ms. The lab's model lost
its own samplers, and `plan` now ranks by what nodes use. In 15 cases of sizes, relay shares, left-out shares and paces, sampled
channels of the length that the account pays for were named in 3.1 to 4.9% of the cases, under the strongest of 273 policies.

A policy has three parts: the share of the desks that first hops attack, whether the last two stem layers drop, and the copy counts that the merge drops.

## What the study had missed

The port first gave 22 tips for the study's tree of 8 stem layers and 3 pair layers, where the study had 35.

- **Two honest relays in a row do not end a trace.** A relay sends to a public group of 64, so the second one divides the candidates by 64.
  That is as cheap as two separate crossings, and needs no colluder between them. It took 29.5 tips to 23.3.
- **A monitor can choose whom it leaves out.** Aiming at honest pairs gives 40% of the pairs a colluder instead of 38%. With a hop
  success of 0.995 instead of 0.992, that explains the rest.
- With both, the windows of d30afc45 permit **23 / 16**. Its limit of 45 was about twice too high, so the outbox's migration charges each open
  channel half an unmetered tip for each tip that it has sent. Among 1,000 desks that overcharges. It is the simplest rule that is safe at every size.

An attacker that computes posteriors on sampled paths, and shares no code with the model, checks the traces. It has 2,048 senders, 7 layers,
batches of 8 and groups of 16. It gained 0.058 bits per tip, where the model has 0.042 without the groups and 0.078 with them. So the groups do leak.
It named 3.4% of the senders of 12 tips, against 4.6% by the model.

That check found a mistake. The first version divided by the group's *honest* relays, although colluders also learn which cells went to them. It had
also ignored that a cell's own batch is larger than the mean. The two corrections added 4% to the lengths. The test had first demanded agreement
within 40%, a guess. It now demands that the model is an upper bound within a factor of 2.

## The shape, first version

A review had found that one colluding twin can drop or mark a cell, by overflowing its honest twin's edge to the next pair. It proposed five
pair layers. But with marks, an honest pair after a colluder hides nothing, so more pairs hardly help. These lengths are from before the two corrections, for b = 8:

| Stem + pair layers | Every layer's edges can overflow | All but the leaves' | None |
|---|---|---|---|
| 8 + 3 | 12 / 9 | 14 / 10 | 21 / 15 |
| 9 + 2 | 17 / 9 | 26 / 14 | 26 / 14 |
| 9 + 3 | 20 / 10 | 23 / 12 | 32 / 16 |
| **10 + 2** | 22 / 10 | **33 / 15** | 33 / 15 |
| 11 + 2 | 25 / 10 | 37 / 15 | 37 / 15 |
| 10 + 4 | 27 / 11 | 31 / 13 | 42 / 17 |

Leaves forward no cells, so they can take every cell that a parent may have mixed. With two pair layers, no edge after the merge can then overflow.
That rule seemed to gain half at no cost in latency, but see below. Cutting uniformly in a middle layer would remove only the marks, and let colluding parents destroy most honest cells.

Each change alone, from 10 + 2 with b = 8, batches of 14, 2 to 6 copies and thinning from layer 5:

| Change | Among 50,000 | Among 1,000 | Price |
|---|---|---|---|
| b = 9, 10, 12 | +6, +10, +17% | +8, +12, +20% | 2 cells per root cell |
| One stem layer more, one fewer | +11, −21% | +1, −4% | 0.14 s |
| Batches of 10, 18, 20 | −14, +7, +9% | −4, +2, +3% | 3 ms per slot and cell |
| Thinning from layer 4, 6 | −11, +4% | −10, +3% | 3.5 cells |
| 2 to 5, 2 to 7, 2 to 8, 3 to 8 copies | −4, −1, −7, −12% | −7, 0, −6, −3% | |
| Four leaves | −11% | −9% | Colluders hold 6% of the tips instead of 12% |
| 12 first hops per root cell instead of 3 | +2% | +1% | Four times the flood |
| Groups of 32, 128 | −5, +2% | −1, 0% | |
| A single merge relay before two pairs, in 12 layers | −3% | −8% | 0.4% more retries, which decide the p99 |

With b = 9, and under 2,000 desks b = 10 and later thinning, that gave 36 / 15. It was the default from commit fcc81e2a on.

## A wrong guess: the twin still has power

Edges were the wrong thing to look at. The honest twin's own *batch* is cut to 29 cells, and it has 128 parents. Colluders need not know a cell's path: they send
their own cells through honest parents to every pair that has one colluder. Sampling with the schedule's real limits gave this share of cut cells, for two copies:

| Colluders' cells per honest parent | 0 | 2 | 5 | 10 | 20 |
|---|---|---|---|---|---|
| Among 50,000 desks | 6% | 42% | 66% | 84% | 88% |
| Among 1,000 | 26% | 51% | 69% | 83% | 90% |

The colluding twin forwards the cut cells, so nobody loses a tip. But it can omit one leaf to signal the count, or withhold a tip. Competing marks do not
blur that signal, because all of them mean the same count. The attack has not been simulated. The budget now gives a colluder control of 90% of such layers.

| Option | Lengths | Why not |
|---|---|---|
| 10 + 2, with that charge | 25 / 10 | |
| The same, and the leaves exchange the tip before they release it | 29 / 11 | A further slot |
| Charge only while relays report floods | 36 / 15, or 25 / 10 | A new report and a threshold, which colluders can set off for free |
| **11 + 1: the copies merge in the leaves** | **31 / 12** | Chosen. It has the same layers and cells, and no twin that forwards. |

A leaf then mixes 10 distinct cells instead of 20, and without a monitor 6.6% of the attempts arrive instead of 8.5%.

## What stands in the way of 35 / 15

**Both targets are missed.** Two thirds of the bits are the copy count, which a colluding leaf sees in 40% of the attempts. No depth lowers that.

| From 11 + 1, with b = 9 (10 among 1,000) | Lengths | Price |
|---|---|---|
| b = 12 | 35 / 13 | At equal bytes, rounds of 1,060 ms: the p99 rises from 4.0 to 4.4 s |
| b = 16, thinning from layer 6 | 40 / 14 | 47% more cells |
| 12 stem layers | 33 / 12 | 0.14 s |
| 1 to 8 copies, with few at both ends | 35 / 13 | 0.3% more retries, and 8 stems to build |
| The retry decision at a random time, if that removes three quarters of its evidence | 33 / 13 | Not measured |
| The last two together | 37 / 14 | |

The p99 is the main number, and a shorter channel is as safe as a longer one, so the default keeps b = 9. Copies that branch within their stems would
multiply the count by a random factor without further root cells. That is the best untried idea.

## Retries pay for the count

The account used to charge a retry only for traces, which was 1% of a tip among 1,000 desks. But an attempt that is withheld, shed or repeated has still
shown its count to the leaves. A retry now pays for that too, times the measured probability that it arrives.

## A sliding window instead

These figures are from the study's model with the traces above, which lacks the retry deadline and so reads about 10% higher. Both have 10 + 2 layers.

| | p50, p99 | Mbit/s | Lengths |
|---|---|---|---|
| One round of 950 ms, b = 8 | 3.3, 3.7 s | 2.04 | 40 / 17 |
| 8 rounds of 150 ms | 3.9, 4.0 s | 2.44 | 23 / 8 |

The merge's parents see the round of each sliding copy. A stall that outlasts the first slot's margin by 0.3, 0.6 or 1.2 s loses 40, 11 or 2.7 times
fewer sliding attempts, which helps only desks with poor links.

## Desks with late rounds

First hops see that a desk was late, and its tip fails, so one such attempt can name it. The account charges each attempt the desk's late share divided
by 5% of the budget, which is a union bound. The review had proposed a separate cap of 2% divided by twice the share, but that and the rest would each have
used the whole 5%. Two colluding first hops can acknowledge a late round, so the measured share is divided by the chance of fewer: 0.37 for b = 9.

One late round in 5,000 costs a quarter of the length. Among 50,000 desks a late failure names the desk only in about a third of the cases, if 0.3% of
the attempts fail anyway. The charge does not use that, because nothing guarantees such a rate.

## A signed length is no longer trusted

A node took a `max_channel_length` above its own limit for an experiment, and then charged a flat cost. An upgraded node with a stored roster would
thus have permitted 45 tips. It now lowers the length, unless the roster also has `not_anonymous`.

## The model beside the simulator

Each is one simulated run of seed 1, before senders skipped attempts. The model takes the run's time of gossip.

| Case | Layers | Figure | Model | Simulated |
|---|---|---|---|---|
| `peak`, 2,000 desks | 10 + 2 | p50, p99 | 3.23, 4.57 s | 3.25, 4.57 s |
| | | Ingress per payload byte | 3.53 | 3.55 |
| | 11 + 1 | p50, p99 | 3.21, 4.43 s | 3.23, 4.73 s |
| | | Cells, with the droppers left out | 3.02 Mbit/s | 2.87 Mbit/s |
| `peak`, 1,000 desks | 10 + 2 | p50, p99 | 3.17, 4.55 s | 3.23, 4.20 s |
| | | Cells | 3.82 Mbit/s | 3.63 Mbit/s |
| `no-directory`, 1,000 desks | 10 + 2 | First attempts that arrive | 8.5% | 8.7% of 275 |
| | | p50, p99 | 32 s, over 120 s | 24, 183 s |
| | 11 + 1 | First attempts that arrive | 6.6% | 7.6% of 275 |
| `quiet`, 1,000 desks | 10 + 2 | p99 | 11.9 s | 11.7 s |

With the skips, the model's p99 is 7.5, 5.4, 4.6 and 4.1 s among 1,000, 2,000, 3,000 and 50,000 desks.

The scripted joint attacker was run against 693 timed channels of 12 tips among 1,000 desks, with the model's best policy and withholding:

| | Model | Simulated |
|---|---|---|
| Nats per attempt from the count at the leaves | 0.057 | 0.053 |
| From failures | 0.017 | 0.005 |
| Named | 4.4% | 2.3% (upper end 3.8) |

So the budget is not optimistic there. Its attacker also uses uptime, the retry deadline and a corrupt monitor. [The estimator's entry](joint-estimator.md) discusses the gap in the failures.

The p99 of these sizes is a round above the median, because 2 to 3% of the tips wait behind their desk's previous one. The model's queue is
stationary, which overstates the wait when a load of 10 s overloads the busiest desks.

## Networks under 1,000 desks

These are for the default tree of 1,000 desks, whose cover is not thinned under about 500.

| Desks | Conversation, slow | Single tip named after 1, 4, 7 attempts | Conversation with 30% left out | Mbit/s at full pace, quiet |
|---|---|---|---|---|
| 50 | None | 5.4, 9.7, 14% | None | 3.7, 0.45 |
| 100 | 2, 2 | 3.0, 5.7, 8.5% | 1 | 3.7, 0.45 |
| 150 | 3, 3 | 2.0, 4.5, 7.2% | 1 | 3.7, 0.45 |
| 250 | 5, 4 | 1.3, 3.1, 5.1% | 3 | 3.7, 0.45 |
| 500 | 9, 6 | 0.8, 1.9, 3.2% | 5 | 3.6, 0.44 |

The tree needs no change: with 10 + 2 layers, b = 16 added 16% at 250 desks, and `min_pool_size` changed nothing. P4 can hold from **150** desks with bursts of one attempt, and from **250**
with bursts of two, which `ComputeBurstLimit` already derives. Among 100, four attempts exceed it. These rules must change first:

- **The budget's unit.** It has 2.4 bits among 250 desks, so one outage (3 bits) or two late checkpoints end a channel. That is right, but makes most channels short.
- **The deferral** hides a tip among about 72 returning desks, which takes 29 hours among 250. It needs a cap, and such tips must leave the promise.
- **A sender must be able to draw itself.** Avoiding that reveals 0.01 bits among 1,000 desks and 0.04 among 250, over a quarter of the other evidence.
- **The busiest desk** sends 3.7% of the peak's tips among 250 desks, and 6% among 100. Guessing it alone nearly uses the 5%.
- **[Rare retries](bugs/rare-retries-are-named.md)** need skips of 2% of the first attempts among 250 desks, which puts a retry into the p99.
- **Without a monitor,** 7% of the attempts arrive, against 39% of today's small tree. A small network usually has one directory, so its loss matters more.
- **The pools overlap.** A round has about 4 duties per desk, and the deep pools have 48 to 140 relays, so their share of colluders varies. The model takes layers
  to be independent, so simulate before promising.
