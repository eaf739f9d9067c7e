# An independent check of the promises

A model that wrote none of the code listed the documents' promises, and built its own client and checker, which are not in this repository. Each run has 30 real processes with six directories, 330 s of load and about 70 overlapping faults:
kills, pauses, partitions in one or both directions, full, old and empty disks, and the loss of all directories. The checker has 17 checks, and caught two builds that forget the outbox or reorder a channel. It does not cover P4.

| Commit | Runs | Result |
|---|---|---|
| cb444ef0 | Seeds 902 and 903, with the defaults | No violation in 12,643 submissions and 385,082 deliveries |
| Just before it | Seed 901 | No violation in 7,955 submissions |
| 47e11c8d | Two with all directories down for 4 minutes | No violation |
| 47e11c8d | Seeds 10 and 13 | Both failed at first. After the checker was revised, 13 passes. In 10, four statuses said caught up 3 s before the reader had a tip, while the harness stalled for 1.6 s |
| 47e11c8d | Two with `history_s = 15` | **Failed, and not fully analyzed** |
| 9925a08c | Seven, while the checker was being written | Six failed P2 and a stream check, or a check of replies. Two of those seeds passed later with the revised checker |

With the short history, 79 channels began after sequence 1 without a channel gap, all at readers that had a retention gap. Several hundred tips were reported as failed, mostly after an outage of their sender and although they were delivered.
In one run, 51 deliveries at three nodes missed the 30 s, and one tip stayed pending. About 1,600 lookups or searches disagreed with the stream. No node ended without either an accepted tip or a gap for it.
Much of that is the documented effect of an absence beyond the history, but nobody has shown that all of it is.

## The short history, again

A second independent campaign, whose checker names and counts each excuse, ran with `history_s` and `retention_age` of 15 s on 20 real processes. Seeds 101 and 102 had four directories, and 103 and 104 six.
Its checker first had to learn the state `listed`, which it then required to be delivered and to follow an absence beyond the history. The four runs had 11,618 submissions, 184,677 deliveries and 206 faults.

| Symptom above | In these runs | Explanation |
|---|---|---|
| Lookups and searches that disagree with the stream | None, except 3,673 lookups that gave 404 | For each of those, the next page showed that retention had removed the tip |
| Channels that skip sequences without a channel gap | 60 | Each followed a `retention` or `unreadable` gap in that stream, which stands for the predecessor |
| Delivered tips that were reported as failed | None | 139 were reported as `listed`, each after its sender's absence beyond the history |
| Late deliveries, and tips that stayed pending | None | |

One check failed once: a channel ended after its first tip, with the documented error. Its desk had been away beyond the history, so it knew no position of that channel, and could not have noticed a fork of it.
The two earlier records were not analyzed again.
