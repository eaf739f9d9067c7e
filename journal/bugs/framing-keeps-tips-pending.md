# Framing keeps tips pending in a very small network

Found by other seeds of the schedule [`framed-relays-stay-excluded`](framed-relays-stay-excluded.md).

**Open.** Three of nine relays frame the others under the rules of large networks, and most peers crash with empty disks. With seed 42, nine tips are still pending 20 minutes after the load.
That was the only failure among the seeds 4 to 45. Nothing is lost.

**Cause.** The monitor never removes the colluders. A trace of its bitmaps shows a hop success of about 0.53 throughout (0.43 to 0.73), while `fault_bound` assumes 0.65.
With so many losses, the debts of honest relays grow as fast as the colluders', and the median follows them. So `excludePair` acted only once, about 3 minutes into the run, on two pairs.
The bitmap had room for three relays, and listed two honest ones and one colluder for 500 s. Nobody was excluded in the last 12 minutes.

By calculation, a path of six hops then succeeds 2% of the time instead of 8%. The median tip took 167 s. A trace of the outbox shows the rest: three tips fail about 40 bursts, after which
the retry delay is minutes long, and successors wait behind them.

**Failed attempt.** By estimate, the 24 disputes that the monitor keeps for a relay score about 11 nats at these losses, and an exclusion needs about 14. Keeping more lets seed 42 pass, but only moves the failures:

| `maxDisputeCount` | Failing seeds, of 4 to 45 | Seeds whose slowest tip took over 200 s |
|---|---|---|
| 24 | 42 | 7 |
| 64 | 10 and 34 | 5 |
| 128 | 23 and 34 | 4 |

Listing pairs whole would improve only those 500 s. The monitor needs evidence that does not depend on the median debt, such as the losses of each edge.

**Why debts cannot tell them apart.** An honest relay's probe ends at the first colluder, and a colluder's probe frames two honest relays. Each loss thus has one colluder and two honest parties, and there are twice as many honest relays.
A trace shows nine debts of the same size, and 1 to 6 nats against each colluder, because colluders pass the probes of the first layer. The three are the only relays that together touch every loss, so a search for such a set is the next thing to try.

**A second attempt** left the first layer out of a relay's total. The commit is "Judge a relay's first layer apart from its other layers", which the next one reverts. Hops then failed for over a minute with 1 of 48 seeds, instead of 4 of 16.
Testing both totals left 4 of 32, and keeping 128 disputes 3 of 16. The first variant is promising, but it does not end the bug, and weakens the evidence against droppers in large networks by an amount that we have not measured.

**A third attempt** left out the first layer's passes only while the network's hop success was low, which would not have weakened anything in a large network. It was worse. With the seeds 1 to 48, hops failed for over a minute
in 10 runs without it, in 15 below a hop success of 0.65, and in 16 below 0.8. It was not committed.

Few seeds of the schedule kept tips pending, and each change of the core moved them. The expected failure `TestMonitorRemovesThreeFramersOfNineRelays` therefore shows the cause instead:
with 4 of 16 seeds, hops fail beyond `fault_bound` for over a minute.
