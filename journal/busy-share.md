# One signal for a lack of CPU time

The rules are in [the protocol](../docs/protocol.md#busy-hosts). They replace the chain of [the stride](elastic-slots.md#the-stride) and [the hosts' share](saturated-hosts.md).

## Problem

[On real machines](real-machines.md), 8,000 nodes had a p99 of 7.7 s because slow hosts lost 1.4% of the cells, and the slots never followed. 16,000 nodes refused tips 35 s too late, and broke P1 and P5.
Each step of the old chain waited for the failure of the one before it: two strides 8 s apart, and then failing bursts.

**Invariant.** The network keeps the busy share of its median relay at 0.6 or less, and slower relays do no work for others.

## Method

110 to 150 real processes with the default tree are pinned to four cores, and the checker has a fifth. A fifth of them drop everything and a tenth are offline. A real-time process takes a share of one core
in slices of about 4 ms, as a hypervisor would. So few desks have few trees, so all but 20 to 25 tips a second are public. Each row is one run. The machine's other cores ran other work, which changed the cost of the same cover by up to a quarter.

## The signal

These are means over the nodes of three equal cores, while the load rose from 0 to 350 tips a second under the old controls.

| Use of the cores | 47% | 63% | 77% | 91% | 96% | 100%, tips keep up | 100%, backlog |
|---|---|---|---|---|---|---|---|
| **Share of the time in which the loop works or waits for a core** | 0.08 | 0.13 | 0.19 | 0.33 | 0.44 | 0.51 to 0.56 | 0.74 to 0.80 |
| Share of the time in which a timer is overdue | 0.32 | 0.36 | 0.43 | 0.55 | 0.62 | 0.77 | 0.93 |
| Mean delay of the probes' timer, ms | 1 | 2 | 4 | 11 | 15 | 26 to 43 | 95 to 240 |

The first rises before any tip is late, and means the same on a host of one's own. The second depends on the number of timers, and the third has two samples a second and grows with the length of a burst.
The kernel's own figures were not tried, because they exist only on Linux and in no simulation.

## The slots

The old estimate had one sample per timer. A punctual batch has about seven timers, and a stall that loses it has one, so the 97th percentile hardly saw the stalls. A relay now reports its longest delay of the last second.
The share of those reports beyond a slot was 3 to 4 times the share of late cells. So the 97th percentile over the relays leaves about 0.7% late, and under 1% of the tips for a retry.

| 110 nodes, 70 tips/s, 35% of one core taken, slots of 140 ms | Late cells | Extension | Single tips: p50, p99 |
|---|---|---|---|
| fd35794c | 0.0 to 2.5% | 0 | 3.19, **7.76 s** |
| The slowest 3%, and overloaded relays left out | 0.1 to 1.8% | 4 to 44 ms | 3.60, **4.85 s** |

The two changes were not measured apart. **A wrong guess** was to follow the tail up to four times the shared delay, without a fixed bound. A saturated quarter of the relays then held the extension at 200 to 500 ms,
which costs more than the retry, and kept the probes from excluding them. Steps of 100 ms also made two rounds release at once.

**That was too little for slots of 100 ms.** 4,096 nodes on real machines, at 16 per core, still lost 1.4% of the cells with an extension of 20 to 70 ms, and retried 3.7% of the tips by chance (62ec7517). Their p99 was 9.25 s.
In the local runs, the late share was 0.3 times the share of the reports beyond the extension plus 70 ms, and the 99th percentile about five times the shared delay. So the slots now follow the 99th, up to six times that delay.
The same 110 nodes at 90 tips a second and 70 to 90% of their cores then lost 0 to 0.3% of the cells, with 40 to 120 ms. A stride of 2 from a busy share of 0.35 on raised that run's p99 to 7.5 s, so it now begins at 0.45.

Colluders own that tail. On idle hosts, whose delays are reported as 0, they gain nothing. On busy ones they can add 150 ms to each slot, which is about 2 s per tip by calculation. The tail never counts as the onset of
congestion, which would let them undo their exclusions.

## Late relays displaced droppers

Hop success stayed at 0.92 to 0.94 for the rest of each overloaded run, even on idle cores without a late cell. The bitmap has room for 35%, of which the main job takes 30%. It ranked exclusions by the probes that they owed, which are equal,
so honest relays with lower indexes displaced a quarter of the droppers until their terms ended. That probably also explains some of the hop success of 0.89 to 0.95 on real machines.

Earlier exclusions now keep their entries, and all droppers stayed out in every later run. But false exclusions then took the room from the slowest hosts, of which the simulator left out only 16 to 39%.
So the busiest 4% come first. A liar that claims an overload only leaves itself out, as it could by going offline.

A relay that is left out is relieved, and would return at once. The first version therefore held each relay's peak. After an overload of all hosts, a third of them then exceeded the fallen threshold. A relay now counts only
if it is above the others at the same moment.

## Refusals

| Where the share comes from | Verdict |
|---|---|
| The bitmap | Rejected again: it needs the monitor and a second directory, which an overload stalls first, and a corrupt monitor could refuse all tips |
| The median of 63 probed relays | Safe, but 4 to 8 s old |
| **The median of that, of the latest 15, and of the node's own value** | Liars must set two of the three, and a typical node follows within about 3 s |

150 nodes get 250 tips a second for 60 s and then 50, while 40% of one core is taken. The hosts carry 70 to 130. No run lost, repeated or delayed an accepted tip beyond 30 s.

| Version | First refusals | Least share admitted | Most unlisted tips | p50, p99 | 95% admitted again after |
|---|---|---|---|---|---|
| fd35794c | 20 s | 0.01 | 5,189 | 30, 87 s | 15 s |
| The share falls in proportion to the idle time | 5 s | 0.31 | 1,874 | 8.8, 44 s | 15 s |
| With its square root (577e958b), on a slower machine | 5 s | 0.31 | 4,697 | 24, 76 s | 40 s |
| **With the square of the distance in the exponent, and a lower limit while tips accumulate** | 5 s | 0.23 | 1,448 | 9.9, 52 s | 20 s |

The first run's last 30 s shared its cores with other work. The p99 is that of single tips in all rows: the slow quarter cannot be left out beside 30% of faults, so a sixth of the hops fail during the overload.

The second row oscillated in the model of `processor_test.go`, between 15 and 400% of the capacity, once a tree took 8 s. The square root was stable, but a busy share ends at 1 and so understates a deep overload.
The square is gentle near the limit and strong far from it. The directories were 0.75 to 0.97 busy while the median was 0.6, which is why the pool counts again.

On hosts that cover alone keeps busy, the simulated share needed over 60 s to recover, because it grows slowly near the limit. It now also grows while the rate is below what the hosts have recently carried.

**A quarter of all cores taken** from 125 nodes at 130 tips a second, for 40 s (a9d051b1): the stride rose from 2 to 3, and refusals began after 10 s and reached half. At most 882 tips were unlisted.
Refusals ended within 20 s, and the p99 went from 24 s to 7.9 s in the next 30 s and 6.2 s after that.

## Trees fail before the nodes are busy

Real machines at 25 nodes per core (62ec7517) carried about 130 of 200 tips a second. They lost and delayed nothing, but refused only 4%, from 25 s on, and had a p99 of 49 s. Hops succeeded 90 to 94% of the time from 10 s on, while
a typical host's busiest node was only 0.33 to 0.59 busy. Their packets wait in a tunnel, which the node's loop does not see, and the failed trees kept a third of the load from arriving.

So on hosts from a busy share of about 0.25 on, the share also keeps the trees' failures at 3%. That lets colluders slow a network whose hosts are that busy, down to that share or to a sixteenth of the capacity. At 16 per core,
a typical host's busiest node had 0.15 to 0.19. The extension now falls more slowly too, because a fixed 80 ms cut that density's retries from 4.5 to 1.2%.

With both changes, the run with a quarter of the cores taken refused from 5 s on and until 10 s after the end, and 1,476 tips instead of 1,855. Its p99 was 18 s instead of 24 meanwhile,
but 13 s instead of 6 to 10 in the other phases, when the cores were up to 97% used. The two were not measured apart.

On the real machines, 139 desks deferred their tips, which broke P5. A gap of 3 s between two ticks counted as a pause of the host, whose deferral takes minutes to hours. Under 10 s, and on a host that was busy before, it now counts as an outage of the link,
because it does not depend on the outbox either. We did not verify that such gaps, and not stalled disks or links, were the cause there.

## An overload that stops the monitor

290 nodes with the default parameters ran on the same four cores, which cover alone saturates at a stride of 1. They got 120 tips a second for 45 s, and then 15. The monitor shared a core with 64 others, and signed the first tokens.
Its loop took 1 to 3 s from the start of the load on, so no proposal reached a second directory in time. Without bitmaps the stride was 1, which kept the hosts saturated and the monitor stalled.

| Option | Verdict |
|---|---|
| Each node takes the stride from its own survey while bitmaps are missing | Rejected: if between a third and two thirds of the hosts are saturated, liars could leave one desk sending in rounds that the others skip |
| The last stride outlasts the monitor | Not enough: it was 1 |
| **The bitmap says whether the hosts are busy, and then a missing successor means a stride of 3** | All nodes switch in the same round. A corrupt monitor could set that stride anyway |

| | Stride of 3 from | Accepted | Hops that succeed 5 s after the overload | p50, p99 |
|---|---|---|---|---|
| 72e14332 | 95 s | 1,324 | 76% | 7.0, 95 s |
| With that rule | 10 s | 3,061 | 98% | 6.6, 42 s |

Neither run lost a tip or delivered one late. **Both failed the check of P5,** with 6 and 13 tips pending 40 s after the load. Some nodes had stalled for over 3 s, which is an outage, and warned of [deferred](../docs/protocol.md#the-deferral) tips until the end.
We did not match those tips one by one.

## The simulator's processors

`[processor]` gives each node a slow core of its own, which keeps the engine parallel and deterministic. It is harsher than a shared host, whose nodes use each other's idle time and read more per poll when they are late.
The first model read only 25 ms of frames between two ticks, and collapsed, probably because requests timed out while their replies were waiting. The daemon reads all its links first, and so does the model now.

## What remains

- **Real machines missed both targets at cf28e9cd.** At 16 per core, the p99 was 11.7 s with 3.4% retried. Far more cells arrived late than left late, so they probably wait in a slow host's tunnel, which no timer shows.
  At 25 per core, a third was refused from 5 to 10 s on without oscillation. But one slow host fell up to 30 s behind, which broke P1, and its stalled disks deferred 89 tips.
- **Plain trees are exempt** from refusals and from exclusions by the busy share, as before. Two tests of small networks on a saturated host had failed by refusals.
- **A slow tail beyond the bitmap's room** loses cells for as long as the median keeps up. No quantile that colluders cannot set shows it.
- **Directories need more CPU time than other nodes,** and get an equal share of a saturated host. Give them a host or a priority of their own.
- **Colluders can lower the share at a desk whose own host is saturated,** while they are most of its latest 15 replies. With a third of the relays, that is 9% of the time, by calculation.
- The thresholds were calibrated on one kind of machine, with at most 290 processes.
