# Framing keeps tips pending in a very small network

Found by other seeds of the schedule [`framed-relays-stay-excluded`](framed-relays-stay-excluded.md).

**Open.** Three of nine relays frame the others under the rules of large networks, and most peers crash with empty disks. With seed 42, nine tips are still pending 20 minutes after the load.
That was the only failure among the seeds 4 to 45. Nothing is lost, and the cause is not known.

Expected failure: `TestOpenSchedulesKeepThePromises`.
