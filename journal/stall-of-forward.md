# A stall of `forward` that did not recur

One run of an independent test saw `forward --watch '*'` stall for about 110 s and miss its tip, on two builds. Its logs were not kept, so its cause is unknown.

**Stress.** Among six real nodes, one desk sent about one tip a second for 7 minutes, and another forwarded two watches. The faults were kills, stops and pauses of that node and of the command,
erased and rolled-back data directories, and changes of the watches. After each fault, the test timed how long the webhook took to have every match in the desk's log.

| Run | Faults | Matches | Longest wait | Missing at the end |
|---|---|---|---|---|
| 1 | 114 | 276 | 0.5 s | Some of the last, see below |
| 2 | 117 | 273 | 0.7 s | 0 |
| 3 | 125 | 291 | 0.9 s | 0 |

The first run ended 12 s after the last submission, when the desk itself lacked those tips. The other two waited for the sender's queue, which then had over 60 tips.
Such a queue looks like a stall at the webhook, and may explain the report.

**Reading** found two long waits, which the manual states: 60 s for a webhook that does not finish its response, and up to 10 minutes at an amendment without a tip during a catch-up.
A third was silent: [a damaged archive or file of watches](bugs/damaged-archive-stops-readers-silently.md) stops the stream. It is now reported.
