# Excluding relays by their disputes

## Problem

The [first monitor](relay-monitor.md) excluded a relay only if over 56% of its probes failed, because colluders could make an honest one fail almost that often. `evade` with
probability 0.45 therefore stayed in the pools, at a hop success of 0.94. Colluders that began to drop everything were half out after 10 s, and all after 15 s.

## Options

| Option | Verdict |
|---|---|
| A lost probe lowers the sampling weight of both ends | Not built. It removes as much honest weight as colluding weight, which a list of 35% cannot hold, and every channel pays for it. It also ignores the emitter |
| Children report from which parents they got cells | Not built. It shows the monitor every link, and a dropper can substitute its own cover |
| Relays on duty inject short probes into every layer | Not built. By estimate it gains 2 s among 1,000 members and less among 50,000, whose deep pools are small |
| Rotate the monitor on a timer | Not built. A corrupt directory would get its turn |
| **Charge all three parties, but in credibility.** Test each relay against the network's loss, as a sender and as a receiver, on credible evidence only. Exclude both ends only if neither is credible | Chosen. The bitmap stays binary. It replaces the fixed threshold, the blame ratio, the runs of failures and the reset of ineffective exclusions |

## Steps and wrong guesses

Each figure is one run at 1,000 peers with seed 1. Times count until senders use the bitmap, so they include its 3 s of activation.

| Step | Result |
|---|---|
| The test with a falling threshold, judging at each report, twice the probes below 88% and a bitmap per second in an alert. These were measured only together | All evaders are out 12 s after the first probes. `turn` seemed to be half cleared after 5 s, but an alert from the start of the run had not ended |
| Every alert probe has a delay if only delayed hops fail | `covert` 52 is out after 24 s. Before, 3 of its 22% remained after 100 s, and 14% under the first monitor |
| Pairs are excluded at 1.5 margins above the median debt, instead of at twice the limit | Under `frame` 0.3 the hop success reaches 0.976 after 20 s, instead of 0.957 after 170 s. It is now 2 margins, because a starting network had false pairs |
| A relay sends no heartbeat until it accepts cells | **A wrong guess** for the 2.5% of honest relays excluded at the start. Those lost whole batches as senders, and the test took the losses as independent |
| Losses within a second are one incident | That share falls to 0.2% or less. It costs `turn` up to 2 s |
| The threshold rises with the usual loss | With a tenth of all cells lost among 100 relays, under 5 are excluded instead of 12.5 |
| A fixed first term of 40 s or 2 minutes | Rejected. Evaders returned together after 40 s and were 13% of the pools again; 2 minutes is too long for a stall. The term now follows the incidents |
| Incidents per duty instead of per second | Rejected. In a small network one stall hits several duties, and 27 of 100 relays were excluded |
