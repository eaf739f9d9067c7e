# Four random schedules break a promise

**Open, and not analyzed.** At 48778a5, 6 of 3,950 schedules from seed 32600000 on failed. Two are [late acceptances in a minority](late-acceptance-in-a-minority.md), 32601132 and 32603688.
The others are below. The cause may lie in the node or in the checker.

| Seed | Violation | Main faults |
|---|---|---|
| 32601491 | P1: 4 accepted tips never reached 99%; the first reached 10 of 12 peers | Full disks at most peers, and a history of 49 s |
| 32602230 | P1: 2 accepted tips never reached 99%; the first reached 29 of 31 peers | Lost hosts, full and erased disks, and a history of 51 s |
| 32600936 | P3: 3 deliveries out of order. P5: 2 tips stay pending | All disks rolled back while a directory is down, and a history of 53 s |
| 32601393 | No checkpoints after the faults, and 12 tips stay pending | Two replacements of directories during an outage of all nodes |

Each is an expected failure in `internal/lab/fuzz/open`.
