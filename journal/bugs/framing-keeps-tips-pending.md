# Framing keeps tips pending in a very small network

Found by other seeds of the schedule [`framed-relays-stay-excluded`](framed-relays-stay-excluded.md).

**Open.** Three of nine relays frame the others under the rules of large networks, and most peers crash with empty disks. With seed 42, nine tips are still pending 20 minutes after the load.
That was the only failure among the seeds 4 to 45. Nothing is lost.

**Cause.** The monitor never removes the colluders. A trace of its bitmaps shows a hop success of about 0.53 throughout (0.43 to 0.73), while `fault_bound` assumes 0.65.
With so many losses, the debts of honest relays grow as fast as the colluders', and the median follows them. So `excludePair` acted only once, about 3 minutes into the run, on two pairs.
The bitmap had room for three relays, and listed two honest ones and one colluder for 500 s. Nobody was excluded in the last 12 minutes.

By calculation, a path of six hops then succeeds 2% of the time instead of 8%. The median tip took 167 s. The retry delay, which doubles up to 5 minutes, probably
explains the last nine; the outbox was not traced.

**No fix was tried.** Listing pairs whole would improve only those 500 s. The monitor needs evidence that does not depend on the median debt, such as the losses of each edge.

Expected failure: `TestOpenSchedulesKeepThePromises`.
