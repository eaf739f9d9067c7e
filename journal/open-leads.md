# Open leads

Independent tests left these suspicions. Most come from reading alone. Their confirmed finds have a file in [bugs](bugs/README.md).

## From the independent tests of 25a6ab51 and its fixes

From reading, unless a run is named:

- With syncs of 50 ms on a loaded machine, one observer of the ports named 6 or 7 of 16 senders at best, against 4 by chance. Desks with one core were not measured.

## From the independent tests of the fixes after 3a421ae9

From reading, unless a run is named:

- The margin of `appoint` for samples of 128 relays has not run on processes.
- An interrupted `appoint` that is never repeated may give a needless gap at a much later one. The service warns `epoch_unknown` meanwhile.
- A contested desk that has lost its index blocks an import after `readmit --all`. That command prints its name, by which it can be readmitted.
- A second restoration before any `appoint` may hide a loss under the first lost host's roster, if the host between them left no gap of serials.
- `appoint` may also [miss a loss](bugs/unseen-roster-hides-loss.md) among relays that only a merged fork lists, or that `readmit` has listed only between two known rosters.
- A branch that is abandoned between a tip's renewal and its listing may make that tip [fail undelivered](bugs/gap-fails-undelivered-tip.md), as a restart does.

## From the last independent test of the clients

From reading:

- After a rollback of its node, `forward` may post an earlier correction than the one that the webhook has.
- The inbox ignores the line `retraction_reason omitted` in a secret's file. At a desk that lacks the first retraction, it asks once and then publishes a typed reason.
- `retract` reads the secret's file once. It may miss the copy of a `send` at a second desk that starts while it waits for its node.

## From the limits of other fixes

From reading:

- A frozen virtual machine whose monotonic clock stops may [report a tip below the floor as accepted](bugs/pause-accepts-below-floor.md).
- A snapshot of a whole machine that is restored with its `.nonce` file may [cancel a tip that has left](bugs/retract-publishes-unsent-tip.md), if a gap hides that.
- If a [key file and its mirror](bugs/unopenable-key-file-prevents-start.md) are both unreadable, that hour's tips may not be delivered. If both are destroyed, tips may come twice.

## From random schedules

- At 6f477c0a, the kept schedule `epoch-after-an-unsigned-height.toml` ended with a tip from before a stop of 60 hours still in one peer's pool. Nothing was lost or late. Later commits take another path and pass, and it is not traced.
- Seeds 95000104 and 95000328 break P5 by answers 42 and 46 s after the last fault, also at 7aed05ae. Both have clocks that differ by seconds, and pass without that, so [the slow agreement of clocks](bugs/spread-clocks-delay-cold-start.md) is the probable cause. Neither is traced.
- Seed 94000173 answers one tip 31 s after the last fault, after a burst on uplinks of 3 Mbit/s. It resembles [the known stall](bugs/saturated-uplinks-stall-the-chain.md), and is not traced.
- Seed 91000400 awaits a deferral of hours under flooding colluders, and its process was killed on a machine with 32 GiB. Its live heap grew steadily, probably with the simulated logs.

## From the fault tests

- The service chooses a roster's activation before it lists and stores it. On an overloaded machine, it once published a roster a second after its activation, with a delay of 3 s. The default delays are 20 s or more. No test shows that.
- `SlowAndNewDesksAfterAPeak` missed its 15 s once, at a load average of about 200 on 32 cores. It passed on a quieter machine.

## From the review of busy hosts, edge rates and deferred offers

- **Confirmed in the meter's test network:** a monitor that reports a hop success near 0 makes desks refuse 89% of new tips at a busy share of 0.25, and 97% from 0.3 on, even at 2 tips a second. The admitted sixteenth
  of the capacity is multiplied by that reported success. At 0.2, nothing is refused. The larger of the bitmap's and the neighbors' estimates would end that, but would change a controller that real machines have measured.

From reading:

- Colluders can keep the [buckets](edge-rates.md#the-buckets-broke-the-audits) of an excluded honest relay empty. The monitor's probes through it then mostly fail, which delays its return and keeps its entry in the bitmap.
- `flood-relays` spreads its cells evenly. Aimed at a fifth of an honest relay's edges, they would by calculation cost it about 7% of its cells, for which the monitor would blame honest relays.
- On Linux, a suspension of 3 to 10 s on a host with a busy share of 0.2 gets the short deferral of a link outage, although it can follow from sending. Colluders may be able to cause that share by requests.
  The difference of `CLOCK_BOOTTIME` and `CLOCK_MONOTONIC` would tell a suspension from a wait.
- A desk takes prompt offers from its three oldest outbound links that offer anything, and colluders that never restart become those. With all three and a stripe's parent, they may delay one tip's return by up to 2 s more,
  and so cause a retry that shows its sender. One failed stripe starts no repair. Three random links in each round would limit that.
- Requests that raise an honest relay's busy share above 0.45 get it left out for 45 s, ahead of droppers in a full bitmap. That applies to at most 4% of the relays.
- A desk reports a busy share of 0.125 or more to any prober, in steps of 50 ms of work. A tip is far less than one step. On a host with one core, its user's browser may be more.

## Not run

- Spare links among over 80 nodes, the units under systemd itself, and hours that close by themselves.
- The inbox's file in any browser but Chromium on Linux, or in a snap package.
- An estimator on colluders' records of [a desk that loses only its cells](bugs/lost-cells-skip-deferral.md). The test guessed from the times of the outages alone.
- On real processes: the [limit of renewals of a restored tip](bugs/gap-fails-undelivered-tip.md), and the merge of [three copies of the operator's state](bugs/three-copies-keep-second-key.md).

No independent test of the following is recorded, beyond what [the check of the promises](final-promise-check.md) covers: the repeated offers of void tips, the fixes of the monitor and of the relays' record of cells,
and the commits after 5d0b40e9. Those commits, 492926c1 and 92846ea4 have had [a review by reading](review-of-loosened-checks.md#reviews-of-the-changes-after-7aed05ae).

## From the runs with stripes

- A tree with a tip was timed 12 ± 4 µs shorter than cover in 5,900 samples, before the driver's last change. One run after it found no difference.
- `morning-return.toml` [breaks P1 with some seeds](admission-rate.md#later-runs), for desks that have returned. It has no expected failure of its own.
- `one-machine-dropping.toml` reported 3 and 5 gaps in two runs with a retention of 24 MiB, whose verdicts were not kept.
- `TestTipsOutlastTheLossOfTheQuorum/OutageOf40Seconds` missed its 30 s after the directories' return in 10 of 10 runs with 67 processes and 15 busy loops per core. That is not traced.
