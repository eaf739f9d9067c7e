# Countersigned bitmaps, and audits of the relays that they leave out

## Problem

With a fifth of the desks excluded and a tenth offline, a channel ended after 6 tips among 1,000 desks, and after 3 in `newsrooms.toml`. One directory signed the bitmap, so a node [took every absent relay to be honest](channel-account.md).
That signer could also [split a round](bitmap-timing.md), and the defense let it end channels and fail their queued tips.

## Agreement

| Option | Verdict |
|---|---|
| The bitmap's hash in the checkpoint | Not built. A directory that holds the last signature of a quorum can still release it late. It adds a raft round to each exclusion, and stops without a quorum |
| A quorum signs each bitmap | Not built, for the same first reason |
| **One other directory signs it in time, and floods it** | Chosen. One of the two is honest, so an honest node floods every valid bitmap early. Activation is still 3 s after the issue |

Bitmaps of one second need no proof of a conflict any more: all arrive in time, and the highest wins. The credential went too, because an honest directory countersigns only for the monitor of its chain.

**The cost.** A monitor whose other directories are all down now signs nothing. If only a corrupt one runs beside it, that one can time the honest bitmaps, which differ little. A desk whose own links delay a bitmap is no longer charged.

## What an exclusion proves

Full channels need little: with 30% left out, a quarter of the colluders must be among them.

| Option | Verdict |
|---|---|
| Trust the operator's node as the monitor | Not built. It is the directory that the threat model lets be corrupt |
| Signed disputes, which each directory checks | Not built. A dropper leaves after two or three disputes of three parties each. By estimate, colluders can stage as many against a fifth of the relays if the monitor picks the routes |
| A second monitor with its own probes | Not built. It doubles the probes of an alert, and both can be misled. By estimate, framers that stay just credible keep 14% of the relays out |
| An appeal, or an echo of a test cell | Not built. It would test whether a program answers, and not whether it relays |
| **Each directory sends real probes through a sample of the absent relays** | Chosen. It needs no verdict on any one relay, and about 4 cells and 22 small packets per round at any size |

Four details came from asking what a corrupt monitor could do with the audit.

- The audited relay is in layer 3. A directory's first hops are public, so the monitor could leave out just the colluders among those.
- The other hops ignore the bitmap, so the monitor cannot fill them with framers.
- An audit covers a fixed cohort for at least one sweep of the first pool, and each relay that returns counts as a colluder. Otherwise colluders could be out whenever they are off duty. This rests on the argument that every leak needs a colluding first hop, and no script tries it.
- A probe counts as failed only if the parent has reported it. A directory whose own cells are lost would otherwise confirm everything.

## What colluders still gain

| They | Result |
|---|---|
| Frame honest relays, or have the monitor leave them out | Those pass the audit, so channels are charged as before |
| Go offline, or relay while excluded | The same. Crediting offline relays would follow from `fault_bound`, but break P4 on a night with 30% of the honest desks off |
| Hide honest relays among droppers | The level rises only with the droppers, which are then out of the pools |
| Keep droppers in the pools, as the monitor | Unchanged: tips are slow, and a channel can be deferred |

## Measurements

`TestAuditLevelStaysBelowTheShareOfAbsentColluders` runs the auditor against mock relays whose colluders frame every probe. These are the rounds at each level among 1,000 members.

| Left out | True level | Level 0 | 1 | 2 | 3 |
|---|---|---|---|---|---|
| 20% colluders, 10% offline | 8 | 20 | 1 | 6 | 2,973 |
| 10% colluders, 10% offline | 4 | 901 | 2,099 | 0 | 0 |
| 7% colluders, 13% working, 15% offline | 2.8 | 2,996 | 4 | 0 | 0 |
| 20% working and 15% offline; 35% offline; 30% with closed ports | 0 | 3,000 | 0 | 0 | 0 |

`TestChannelBudgetKeepsThePromiseAtEveryPaceAndOverSmallPools` checks the charge of each level against the full model, with no more colluders out than the level states.
A credit of the full eighth named up to 5.5% there, so nodes count a tenth per level.

Each row is one simulation of 1,000 peers, with seed 7001 unless stated. No tip failed in any of them.

| Scenario | Channels | Named, with the upper end |
|---|---|---|
| `newsrooms.toml`, seed 1, before | 415 ended early, after 3 tips | 0.2% (0.5) |
| The same afterwards, with a credit of an eighth | None ended early | 0.1% (0.8) |
| `excluded-droppers.toml` | 415 of 423 reached 15, and none ended early | 0.2% (1.3) |
| The same with `frame` 0.3, which got 16% of the honest relays and half of the colluders excluded | **They ended after 3 or 4** | 0.4% (0.8) |
| `decoy-droppers.toml`, whose monitor claims level 3 | They ended after 13 or 14 | 0.4% (1.5) |
| The same with five times the victims, and a credit of an eighth | They ended after 6 to 10 | 0.3% (1.0) |
| `split-directory.toml` with halved phases | They ended after 7 or 8, because the monitor shrinks the pools | 0.6% (1.3) |

In the control `split-views.toml`, `split_view` named 66% with a stolen second key, and none of 59 channels without it.

Among 1,000 real processes with a fifth dropping and a tenth offline, all 26 channels reached 15 tips, and all 390 tips were accepted. Other jobs filled the machine, so that run had rounds of 1,650 ms, slots of 600 ms and a warm-up of 130 s.
Its hop success was still only 0.64 to 0.96, and its latency says nothing.

## Failures on the way

- The simulator counted audit probes as a sender's copies, and reported P5 as broken. It now deducts one cell for each three requests of a report.
- A run of 1,000 real processes on a machine that was already full collapsed. About a sixth of the cells were late or unsent from the start, exclusion took until second 35, and 358 of 555 tips stayed pending.
  The former build was not run under that load.

## A sooner activation gains nothing

**A wrong guess** was that the tails of three scenarios shrink with the time until relays are left out. A patched build used each bitmap after 2 s instead of 3 s. Each figure is the p99 of one run among 3,000 peers.

| Scenario | 3 s | 2 s |
|---|---|---|
| `turn`, seed 3401 | 13.3 s | 13.2 s |
| `host-loss`, seed 3401 | 10.8 s | 10.9 s |

The likely reason is that the p99 moves in whole retries, which well over 1% of the tips need either way. The change was rejected, because agreement rests on that second.
`directory-loss` with seed 3402 had a p99 of 7.6 s without any known retry, and 7.5 s with the fault removed, so its tail does not come from the monitor.
