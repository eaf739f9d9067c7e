# Which of gossip's thresholds are needed beside checkpoints

Checkpoints name every message, so some of gossip's rules might keep no invariant any more. Each was switched off by itself in the simulator: `return-at-peak` with 200 peers,
`flood-thin-uplinks`, and `behaviors` and `partition` with 300. Each figure is from one seed, with and then without the rule, and is the time from submission to 99% of the peers. No run broke a promise.

| Rule | Result | Decision |
|---|---|---|
| Offers precede listed messages unless one has waited for 1 s | Return: p99 7.28 and 6.94 s. Flood: 19.84 and 19.23 s. Stall, three seeds: 6.17, 6.11 and 6.37 s against 11.60, 6.04 and 6.17 s. Of 146 tips, two that are retried set the p99 | Removed |
| Spare links close 5 s apart | It only prolongs the minute that they wait anyway | Removed |
| A neighbor that offers under half is replaced | Return: the same p99, but a maximum of 12.9 and 18.1 s. Flood: upload 88 and 93 bytes per payload byte | Kept. A [desk with a budget](download-budget.md) also needs most neighbors to offer |
| A second request after 5 s | Stall: no difference | Kept. It bounds colluders that stretch the timeout in turns, which that run does not do |
| The history's own request window | Return: p99 7.28 and 7.25 s | Kept. It is for slow downlinks, which these scenarios lack |
| All links are replaced after a minority | Partition: p99 11.10 and 11.26 s | Kept. The quorum for a roster needs a uniform sample |
