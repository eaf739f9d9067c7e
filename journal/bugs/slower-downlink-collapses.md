# A desk with 0.8 Mbit/s still congested its own downlink

An independent audit of [the fix for 1 Mbit/s](slow-downlink-collapses.md) found it: at 0.5 Mbit/s of traffic, 450 missed tips grew to 830 to 990 in 130 s.

**Cause.** The least budget of 32 requests is five times what that downlink's queue holds.

| Attempt | Tips missing after 130 s |
|---|---|
| Requests that have timed out count toward the budget, and each link keeps 1 | 666 |
| No spare links | 285 |
| A budget of 8 plus the bodies of 1 s, and 1 for each link | 104 |
| The last two together | 5, but lossy paths need spare links |
| That budget only while the node is backlogged and gets under 40 bodies a second | 54 and 55 |

**Fix.** The last row. **Test.** `TestSlowNodeOpensFewLinksAndRequests`, with a limit of 24 requests instead of 64.

**Cost.** In one simulated run of each build, with 100 peers, 200 tips/s, 5% loss and frequent restarts, the median time to 99% of the peers rose from 22 to 29 s, and 2% fewer tips were accepted.
