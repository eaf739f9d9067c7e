# The monitor under the merging tree

## Problem

Smaller batches raised the directory's load to about 51,000 datagrams a second at 50,000 relays, and it had dropped some at 40,000.
A window passes two single relays that are chosen long before their duty, so dead relays made about 1% of the windows fail. And the
review found droppers that stayed in the pools: those that drop only delayed cells, only merged cells, or only in one layer.

## Load

| Option | Verdict |
|---|---|
| Reports wait for the heartbeat every 2 s | Not built. It gives 25,000 a second, but both the alert and the evidence against droppers would come over a second later |
| A report replaces a heartbeat, whose interval stays 2 s | Not built. The ring's turn leaves about 40% of the gaps between duties above 2 s, so an estimated 36,000 remain |
| **A report replaces a heartbeat, whose interval is 3 s** | Chosen. At 2,000 peers and rounds of 500 ms the load fell from 1,985 to 1,100 a second. In a quiet network it is 750 |

Orders used to answer heartbeats. They cannot answer reports: a first hop knows its parent's duties, and could safely drop the cells of
parents that have had no recent one. So the directory now draws emitters at random.

## Dead relays

The directory probes a relay as soon as its report or heartbeat is overdue. For 12 crashes among 150 peers, the mean time until senders
avoided the relay fell from 8.7 s to 6.8 s (`TestCrashedRelaysAreLeftOutSoonAndReportsReplaceHeartbeats`).

That is too small a gain to show in the windows. The 3 s of activation and the age of the choice remain, and failures come in clusters,
one for each dead relay's duty. Failed windows in `channels.toml` at 2,000 peers, traced with temporary counters:

| Cause | Before, 3 to 6 copies, 1,224 windows | After, 2 to 4 copies, 12,070 windows |
|---|---|---|
| Dead merge relay | 0.65% | 0.70% |
| Dead relay after it | 0.16% | 0.43% |
| All copies lost | 0.41% | 0.34% |
| The link between those two relays | 0 | 0.01% |

The p99 is 19.6 s, which is one retry. No monitor brings it to 12 s: that needs a tree without two single relays in a row.

## Blind spots

Probes now have delays as cover does, and a run of six failures in one layer, with or without a delay, excludes a relay. Relays
excluded among 1,000 peers with 200 colluders, after 150 s:

| Behavior | Before | After |
|---|---|---|
| `drop-first` | 19 to 81, in cycles | 190, and 152 after 15 s |
| `covert`, dropping only delayed cells | 0 | 146 |
| `frame`, with 30% of the honest relays as victims | 137 | 128, but 123 instead of 91 at half time |

The counts do not separate colluders from honest relays.

**A wrong guess** was that the run of failures alone would keep first-hop droppers out. In an alert, one duty has enough probes to reach
the overall score first, and passes in other layers then let the dropper return: the count stalled at 70% of them. So an exclusion now remembers its main class.

**Probes that merge were not built.** A probe window needs one emitter, or most would be known to a colluder, and it costs several cells in the
smallest pools. By estimate, a merge relay would see one every 100 s, so five failures would take longer than the 5 minutes in which a term halves.

## The turn

| `turn.toml`, 2,000 peers, p99 | Before | After |
|---|---|---|
| Emitters are drawn again in an alert if they are left out, seeds 1 and 2 | 19.7 s, 18.7 s | 19.0 s, 18.1 s |
| Twice the orders in an alert, without that change, seed 1 | 19.2 s | 17.8 s |

The second was rejected: colluders can keep an alert going, and its cost with it. At 5,000 peers the p99 is still 18.1 s. A p99 of 12 s needs clean pools by the second burst,
about 6 s after the turn, and the alert, the next bitmap and its activation alone take about 5 s.

## The quiet pace

`TestPaceFollowsTheLoadAndTheDirectory` found no fault. At 2,000 peers, a load that rose from 1 to 40 broadcasts a second in a quiet network had a p99 of
7.2, 5.3, 4.5 and 8.8 s in its first four periods of 5 s, with about 200 broadcasts in each and none refused.

## Beyond 50,000 relays

| Option | Verdict |
|---|---|
| Each directory collects the reports of some relays | Not built. Any corrupt directory could then forge reports |
| A member of each pool bundles its reports | Not built. Colluders would lose a fifth of them |
| **A report waits for later ones, and the orders have a cap** | Chosen. Nothing changes up to 50,000 relays |

A build that scaled the cap to 1,000 peers received 135 heartbeats a second, which is 27,000 among 200,000 instead of 104,000. The price is time: the droppers of `turn.toml` left after 29 s, and its p99 was 40 s.

The monitor's core alone, with 200,000 mock relays of which a fifth dropped, took 0.25 cores when calm and up to 0.8 in the alert, on a loaded host. Its longest tick took 0.3 s, and the process held 300 MiB.
That run also showed that ended probes stayed in memory, at 8 MiB a second. No real directory has run at that size.
