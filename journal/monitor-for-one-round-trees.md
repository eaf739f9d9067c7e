# The monitor under one-round trees

## Problem

[One-round trees](one-round-trees.md) give a relay about 2.7 duties a second instead of 0.5, so a report after each would be over 100,000 packets a
second among 50,000 relays. Most failed attempts came from relays that had stopped and were not yet in the bitmap. A twin's cell also hides the other's drop.

## Offline relays

| Option | Verdict |
|---|---|
| A report waits 1.5 s, and the monitor expects it from the timetable | The prototype's. It adds those 1.5 s to every detection |
| **Heartbeats at a fixed interval carry the reports** | Chosen: 1 s, or 2 s among 50,000 relays. The monitor knows when one is missing, and no longer walks the pools |
| A shorter activation | Not built. The 1.75 s to spread a bitmap protect senders. Instead the poll starts 0.5 s into a second, which makes the findings that much fresher |

With three checks 100 ms apart and a bitmap each second, senders avoid a crashed relay after 4.7 s instead of 6.8 s. That is the mean of 12 crashes among 150 simulated
peers, sampled each second (`TestCrashedRelaysAreLeftOutSoonWithOneHeartbeatPerSecond`). The changes were measured only together. Among 50,000 relays it is 0.5 s more, by calculation.

Reports now arrive out of order. An edge is judged once both ends have reported, and an incident is dated by its slot, or one stall would count as several.

## Pairs

A probe that arrived after a pair counted as a pass of both twins, so a relay that dropped everything could earn its return.

| Option | Verdict |
|---|---|
| A digest for each parent of a cell | Not built. A colluder forwards whenever its twin would hide the drop, and loses nothing by that |
| Probes with several copies, which a merge twin cannot recognize | Not built. By calculation, twins that drop only when that does harm lose under a third of such probes, and the test would not exclude them. They can withhold as leaves anyway |
| **Follow a probe only to its first pair** | Chosen. The default tree merges in its leaves, so that covers all of its hops |

## Droppers that turn

`BenchmarkTurn` runs the monitor against mock relays with the timing of slots and heartbeats. Each cell is the mean of four seeds: the seconds from the turn until senders
avoid 50% and 90% of the droppers. At most 0.14% of the working relays were excluded in any row.

| Step | 1,000 relays | 10,000 | 50,000 |
|---|---|---|---|
| Fixed heartbeats | 7.1, 8.6 | 7.3, 8.6 | 8.6, 10.6 |
| An average with a half-life of 150 ms starts the alert | 6.6, 7.6 | 6.6, 7.8 | 8.6, 10.6 |
| It takes only hops that are judged within 600 ms | 6.8, 7.6 | 6.6, 7.6 | 7.8, 9.6 |
| **The alert makes up for its first round, at twice its rate** | **6.3, 7.3** | **6.3, 7.3** | **7.6, 9.3** |
| Rejected: it makes up at once | 6.6, 7.6 | 6.1, 7.1 | 7.1, 9.1 |
| Rejected: that, and two probes in each order | 6.1, 6.6 | 5.8, 6.1 | 6.6, 7.8 |

The last two were patched builds, whose longest ticks among 50,000 took 0.16 and 0.31 s instead of 0.07 s. Two probes also need half a core. The evidence that excludes a relay is unchanged, and so is
framing: over 24 seeds of the five attacks in `TestFramingHardlyRaisesTheColludersShare`, 17.8 victims were left out in sum, and 17.6 at d30afc45.

| p99 of `turn.toml`, 3,000 peers, seed 5501 | d30afc45 | Now, with the new trees |
|---|---|---|
| As shipped, while the start's alert lasts and clocks still converge | Not run | 14.0 s. Among 1,000 peers with seed 1, 10.1 s |
| After a warm-up of 45 s | 18.8 s | 13.0 s |

**The target of 10 s is missed.** A tip takes 3.4 s and each retry 4.6 s more, so 10 s allow one retry, and the pools must be clean about 3.5 s after the turn. The bitmap's
activation alone takes 2.5 s, and ordering one round of probes and collecting their reports about 2.5 s more. Two probes in each order would not have saved a retry. Only the retry policy can.

## The quiet pace

At a stride of 10, the tips of 9 s arrive at once. One tip a second then looked like four, and ended the quiet. A leaky bucket now allows for the stride.
An alert suspends that stride, because probes would take ten times as long.

With one tip a second among 3,000 peers for 260 s, the p99 was 11.95 s, and 34 s at d30afc45, whose sample of 264 tips had four retries. Calculated from those runs' bytes and strides, the quiet cover of both is within 3%.

## Load

A directory process with 50,000 mock members took 57% of an idle core for 35,000 datagrams in and 25,000 out per second, and dropped none (`BenchmarkDirectory`).
With 200,000 it took 81% and 740 MiB on a busy machine, once it kept all pair keys. It dropped 0.7% of the datagrams, and 28,000 while it derived those keys.
Each is one run, whose mocks lose every probe and send more heartbeats than real relays would.

The monitor's own work is a third of a core in an alert among 50,000 relays, and its longest tick 0.07 s. Among 200,000, that is 46% and 0.2 s, and 90% of the droppers are avoided after 25 s, because the rate of
probes has a cap. Most of the time goes to cache misses. Sharding the relays over several threads or directories was not built.
