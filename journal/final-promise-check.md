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

## After the correctness fixes

A model that wrote none of the code ran 14 campaigns on the unchanged programs of commit 062d2520, and found no new bug. Each had 14 to 20 processes, 4 or 6 directories and 90 to 240 s of load.
Clients sent single tips, channels, corrections, retractions and replies, and read streams, pages, searches, webhooks and statuses. Nodes and directories were killed, paused, cut off, and restarted with old, empty, full and failing disks.
Seeds 9401 to 9409 were fixed before the last fix. Seeds 9411 to 9415 were added afterwards, mostly for faults that those had not drawn: erased directories, voided listings and power loss.
9403 and 9415 had a roster of 1,000 members, of which 18 and 20 ran. 9407 had three dropping colluders. 9405 had only four kills of senders.
Two checkers read each record: the earlier campaign's, unchanged, and a new one for P1 to P3 and the final states, which also gives returning desks a deadline.

Totals: 34,347 submissions, 28,749 acceptances, 963 cancellations, 3,144 busy answers, 616,222 deliveries and 573 faults. No tip failed.
Every accepted public entry was in every honest desk's final log, once, intact and in order. Desks without a fault had it at most 0.5 s after the client saw the acceptance, and returning desks within 8 s.
**Seed 9403 failed the earlier checker,** which does not know the deferral: 102 tips were pending at the end, at 15 desks. Each sender had had an outage while its tip was pending, and warned `broadcast_deferred`.
The new checker had that excuse before the run. Nobody waited the up to 7.2 hours for those tips. The other 13 runs passed both checkers.

Excuses, each compared with the documents:

- 438 tips had no final state after their sender's disk was erased or restored. 336 were seen delivered. Outside 9403, no undelivered one was in a restored copy (replies were not examined); there, 10 such tips were still pending.
- 46 time gaps, in 9404 and 9411, came from two appointments after a lost quorum, with 10 of 18 and 9 of 14 relays down, restarted or paused. No tip was missing.
- 267 webhook posts were amendments by an author already posted, 4 lookups by ID found no receipt after a fault of the node, and 2 accepted tips were pending again after a restoration.
- 20,922 deliveries at a desk with a download budget had no deadline, because it had a fault. All arrived. Of the other desks' deliveries, none needed a deadline extended by an excess of faults.

The earlier checker excuses more than the documents: any failure near an epoch, any gap after a lost quorum, and a lost receipt after the erasure of only `inbox/`. The new one allows neither the first nor the last, and the gaps were examined individually.

On a doctored record, the earlier checker caught 60 of 60 changes, and the new one a lost, repeated, reordered, late and altered delivery. Its self-test first swapped an entry with itself and failed; only that selection was corrected.
A trial at 198179c9 (seed 9400, 1,000 members) failed the earlier checker like 9403, with 14 tips. A separate run with 12 kills cancelled 530 tips by their secrets and reused those secrets; no desk delivered one.
Not covered: anonymity (P4), upload limits, overload and floods, a short history or retention, skips by a download budget, clock faults, forks, upgrades, the operator's backups and revocations, the commands for sending, the web inbox, and more than 20 running nodes.
