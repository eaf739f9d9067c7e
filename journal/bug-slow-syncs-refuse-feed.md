# Open: a feed at 20 tips/s is sometimes refused if its disk is slow

An independent attempt to break [the wait for hanging disks](bug-hanging-syncs-lose-accepted-tip.md) found this price of it. With syncs of 250 ms, 2% of the tips got a busy answer.

**Cause.** That wait keeps up to 231 tips pending without any fault, and the bound is 256.

Left to try: a bound of 512, which also doubles the [bursts of feeds](bug-feed-bursts-deadlock-network.md).

Expected failure: `core/slow_syncs_refuse_feed`.
