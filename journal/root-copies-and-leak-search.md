# Counting root copies, and searching for leaks

## The problem

The lab reported that 2% of the channels of 32 are named among 2,000 peers. No estimator used the number of root copies that reach
the leaves, although colluding first hops know whose copies they drop. Each earlier leak had been found by thinking of it.

## The estimator

All figures are from one log of `counted-copies.toml`, after 32 broadcasts.

| Variant | Named |
|---|---|
| The best earlier estimator, `missed_attempt` | 2.3% |
| Likelihoods from the shape, with three probabilities fitted to the log, but counting "no leaf" as an outcome of a release | 4.6% |
| The same, given that some leaf was reached | 83% |
| With the overdue rounds too | 87% |
| Also fitting the share of a sender's cells that are path probes | 68% |

The first fit went to a hop success of 3%, because the likelihood was divided by the probability of success and still contained failure.
The last variant is worse, probably because the counts cannot tell that share from the loss of copies. It stays a constant.

The prior on busy senders first used only traces, which ten layers hardly leave. It now weighs, for each peer, hypotheses for its share against
all evidence of the other channels, in 16 folds. In its control that names 43% instead of 38%. With Zipf 0.9 and 53 long channels among
300 peers it names 11% of all first broadcasts. With 23 among 1,000 peers it gained nothing, because the busiest desks had none of them.

Confidence was first reported for whichever estimator had the best margin of confident guesses. That picked estimators whose assumptions
are false, such as one that was "50% confident" of 40% of the tips and right in 0.2%. It is now reported for the best estimator.

## The limit

| Peers | Channel of 3 | Of 4 |
|---|---|---|
| 2,000, with a fifth behind NATs and all colluders relaying | 1.6% (at most 2.2) | 3.1% (4.1) |
| 1,000, the same | 3.3% (4.3) | 5.1% (6.8) |

So the limit became 4, and 3 below 2,000 members, until [windows](channel-windows.md) and the [leak budget](leak-budget.md) raised it.
Existing rosters say 16 or 32. The options were:

- Wait for the operator's next roster. An operator that is offline or not upgraded would leave the desks exposed.
- Cap the limit in the node by the network's size. The lab would need a switch, real runs could not measure long channels, and a
  later tree that permits 32 would lift the cap for rosters with the old tree too.
- Cap the old field when a roster is parsed, and put longer limits into an extension field. That was chosen: no reader of the
  parameter can miss it. Its cost is that such an old roster no longer encodes back to the same bytes.

## The search

Comparing the two logs is not enough. With one channel given to another sender, no cell or probe changes its number or time, but about 60%
of the observations of frames do, at every peer, because other leaves release the message. The root-copy leak is in no single
observation at all: the drops are equal in both runs, and only their relation to the message changes.

So every channel changes its sender, and the test is a difference of differences between the two runs and the two candidates. It stays
valid if the runs diverge, and gains power where they do not. One pair of runs then gives a sample per channel instead of one.

- The first version attributed a plain leak to an irrelevant condition, the first bytes of the key, which helped by chance. Tests without a
  condition now win near ties.
- That rule hid the signed hour once submissions waited for a node's start (aee6d3fb). The best test without a condition rose from z = 11.5 to 12.4, and
  with 0.02 bit displaced the hour's, which had 12.6 and 0.11 bit. An explained test with over twice the bits is now reported too. With the seeds 21 and 41
  that is also the hour's. With 11 and 31 its condition is the number of announcers, so the report can still name only proxies.
- `stop_on_arrival` was missed until the round of a message's last cell was a feature. The features of messages are chosen in advance
  to that extent, and a leak outside them is missed.
- The negative control failed, and the finding was real: a sender is never the parent of its own leaf. That is 0.011 bit among 64 peers.

Among 160 peers with the large networks' tree and rules and 1,366 channels, it found nothing under `relay`, under `reveal` or with tokens
always required. Under `postpone` with first-hop drops it found only the root copies. With restarts it found 0.002 bit in a field of `Status`
that differs after a start, which was taken for uptime. `leaks.toml` gave four findings in 3,201 channels.

## Counting without the random hold

A colluding first hop knows whose copy it drops, and unless the copies merge, the leaves show how many arrive. Colluding leaves see distinct
ciphertexts, and honest leaves are the members of the public leaf pool that push with a leaf's forward count, or announce within 240 ms of the release. With two copies of two leaves each,
four leaves mean that the sender lost no copy in that round, and two that it probably lost one.

The likelihood of each count follows from `fanout` and three probabilities: that a hop succeeds, that a leaf colludes, and that an
honest leaf announces in time. The estimator fits them to the log, which needs no known sender. Trees with over 32 leaves give it only
the colluding ones.

`treecast-lab sim scenarios/counted-copies.toml` has that tree, permits channels of 32 among 2,000 peers, and so breaks P4:

| Channel of | 1 | 4 | 8 | 16 | 32 |
|---|---|---|---|---|---|
| Named | 0.5% | 2.8% | 15% | 52% | 99% (97 to 99.5) |

The first release held the later broadcasts of a channel for a random time. There, 87% of the channels of 32 are named, and 2% without the count.

## Later searches

`go test ./internal/lab/adversary/leak -v` requires these findings among 64 peers:

| Network | The sender has | For messages with |
|---|---|---|
| Separate root copies, and `drop-first` | Fewer cells at colluding first hops in the tree's round | More announcers within 0.4 s |
| Tips that wait for an hour, without deferral | Fewer frames 17 to 32 rounds earlier | An older signed hour |
| `no_cover` | More cells at colluding first hops in the tree's round | |
| `self_release` | An earlier announcement | |
| `self_release_replies`, `self_release_amendments` | An earlier announcement | The frame of a reply, or of an amendment |
| `never_pull` | Fewer requests for the message | |
| `stop_on_arrival` | A later announcement | A later last cell |
| `continue_on_arrival` | A later announcement of the predecessor | More rounds since the predecessor |
| `slowest_neighbor`, and `postpone` | Less delayed progress from colluders just before the tree | |

`scenarios/anonymity/leaks-conversations.toml --pairs 1` has no finding in 1,184 conversations and questions.
At commit f9efa8b2, `scenarios/leaks.toml --seed 7101 --pairs 1` has none in 1,575 channels. Neither has `scenarios/anonymity/leaks-mixed-desks.toml`, which adds download budgets,
tree rates and a corrupt monitor. Searches of that size miss even the [known leaks](../docs/threat-model.md), so they rule out only large ones.

Since the deferral, those scenarios awaited deferred tips for hours, and a search had not finished after 20 minutes on five cores. `scenarios/anonymity/leaks-short-drain.toml` is `leaks.toml` with an end 120 s after the load, so it does not observe a deferred tip's release.
At commit c66f2afc, it ran with `--pairs 2` in under 7 minutes on eight cores. It has one finding in 3,201 channels, of at least 0.003 bits. Its z without outages is 0, so it shows only that the sender was online.
`leaks-conversations.toml --pairs 1` with the same end had no finding in 1,184 conversations and questions.
