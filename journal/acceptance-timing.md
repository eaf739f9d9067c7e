# A late acceptance names the sender of a chained channel

## Problem

A user who runs `treecast send --channel X` in a loop submits each tip when the last is accepted. Colluders that make one node's
acceptance check fail see whether the channel pauses. The threat model admitted this and blamed ignored probes and silent links.
The behavior `postpone` and the estimator `late_acceptance` script it.

All figures are single runs of `treecast-lab sim scenarios/chained-channels.toml`, seed 1. At 1,000 peers the rate is 320 and the second phase lasts
250 to 350 s, which gives about 390 channels of 16. Named is `named_share`, with the upper end of its 95% interval. Marks last one round unless stated.

| Method, at 1,000 peers | At 8ccc1b8 | With the proof of a majority | With the rules below |
|---|---|---|---|
| None: colluders relay (780 channels) | 1.6% (2.8) | | |
| Ignored probes | 0.5% (1.9); with marks of 12 s 2.1% (4.0) | | 0.7% (2.2), marks of 3 s |
| Silent links | With ignored probes 0.8% (2.2); with fewer marks 3.5% (5.9) | | 0.5% (1.8) |
| Broken links | | | 0.7% (2.1) |
| Withheld acknowledgements; readiness (20 s) | | | 1.1% (2.7); 0.9% (2.5) |
| Withheld progress | 11.7% (15.3); with ignored probes 8.9% (12.2) | With ignored probes 11.9% (15.4) | |
| **Withheld progress and fake history** | **67.7%** (72.1) | 67.8% (72.2) | **0.7%** (2.2) |
| Fake refusals (20 s) | | | 0.8% (2.3); 3.9% (6.3) without rule 4 |
| All ten methods (20 s) | | | 1.2% (2.9) |

The last column is at 038d0ef in the bold and the last row, and otherwise before rule 5.

The wrong guess was that probes and silence matter most. The cheap methods cause no timeout:

- Four outbound neighbors that claim progress of 4 s ago make a node backlogged for as long as they like.
- **One** outbound neighbor could do the same by supplying freshly signed messages as history. Nearly 9 in 10 nodes have one.
- One request that demands a token makes a node distrust acknowledgements. Four neighbors then withhold one announcement.
- At over half the maximum rate, four neighbors that lag by 3 s look like saturated uplinks, and the node answers busy.

## Rules

| | Rule | What it gains |
|---|---|---|
| 1 | One link's history cannot put a node that has caught up behind | With only rules 2 and 3, over 500 of 800 honest nodes lacked evidence for 7 s at some time. That script still named only 0.4%: its long marks often lapsed |
| 2 | A node replaces all 8 neighbors if 4 deny it evidence while 3 are current | Most denials end within 2 s, and cost the colluders their links |
| 3 | A channel's acceptance waits for the second check, and takes the neighbors' evidence from any moment since the first | Hides those 2 s. Not measured alone: without it, colluders that aim at one channel could spend each of 160 suspects on one of 31 tips |
| 4 | A withheld announcement that acceptance needs counts as a denial | See the table above |
| 5 | In a new sample, a dial that takes 1 s gets a substitute | Of 1,600 honest nodes, 6 instead of 18 to 20 lacked evidence for 7 s in 2 minutes (methods 135, marks of 20 s with 0.6, a temporary trace) |
| 6 | A lag is no congestion while 3 neighbors are prompt | At 300 broadcasts/s under method 256, 687 instead of 739 of 7,474 submissions were busy |

I first blamed the long denials on samples with 6 colluders and on the rewind of `SpreadEnd` when no link is left. Needing only 2 current links and
skipping the rewind together changed 20 nodes to 18, so the first was dropped. A trace showed the cause: three colluders suffice while dials to offline relays time out.

## Cost

An anonymous channel's answer takes 7 s longer, so a loop sends a tip every 21 s instead of every 14 s at 1,000 peers. No channel ends earlier.
At 1,000 peers, before and after; other changes landed between the two builds:

| Scenario | Busy | p99 to 99% of peers | Acceptance: p50, p99, maximum | New samples |
|---|---|---|---|---|
| `partition`, with a fifth in channels | 31, 29 of 308 | 33.0, 34.6 s | 13.9, 41.5, 59.7 s; 14.2, 51.2, 59.7 s | 33 |
| 380/s on uplinks of 10 to 14 Mbit/s, under `lie` | 1,641, 1,800 of 9,419 | 24.8, 25.5 s | 14.9, 30.3, 37.3 s; 14.8, 31.2, 41.5 s | 3 |
| `flooding-member` | 158, 92 of 1,169 | 28.1, 28.1 s | 12.2, 35.6, 55.4 s; 13.9, 39.7, 103.0 s | 387 |

The further busy answers in the second row appeared with rule 6, in all four runs that had it (1,798 to 1,880).
With rules 2 to 5 enabled from 20 members on, `treecast-lab fuzz --count 120` passed.

## Not built

| Option | Why not |
|---|---|
| End the channel after a late acceptance | The end shows which of 31 checks failed, which is the leak. Ordinary faults would end channels too |
| Hold the next burst instead of the answer | Does not help a user who waits some seconds after each acceptance |
| Replace only the lagging neighbors | In an overload the honest ones lag, so liars would accumulate |
| Accept with 4 of 8, or 5 of more | Weakens what accepted means |

## What remains

`postpone` marks at random times. Colluders that aim at one channel could use every denial of over 7 s, which rule 5 leaves at 0.4% of the nodes in 2 minutes.
Before that rule it was 1.2% in 2 minutes and 2.6% over a whole channel of 32; the latter was not measured again. Neither that aim nor a channel under a real flood is scripted.
Without a signal, `late_acceptance` learns noise and does worse than `missed_attempt`, so it can miss a leak of about 1%.
