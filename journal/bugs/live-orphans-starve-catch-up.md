# A desk with 1.6 times the network's traffic never caught up

An independent test measured it with 30 tips a second in 220 channels.

| Cause | Fix |
|---|---|
| New tips went first, became orphans, and lost their bodies. The node did not ask for their predecessors, because the history had already offered them, at the lowest priority | It asks unless the predecessor has been requested |
| At 40 bodies a second, the budget of requests more than doubled. Requests timed out, and bodies came twice | [The small budget](slower-downlink-collapses.md) holds up to 100 a second |
| Every 23 s the node tried spare links, and each announced the history again | That delay doubles after each useless try, up to 80 s |

Tips of 4 KiB that a desk lacked 130 s after a stop of 45 s, among 33 relays on real processes:

| Tips a second, channels | Missed | Before | First fix alone | All three |
|---|---|---|---|---|
| 15, 20 | 675 | About 1,400 | About 480, and 722 | 505, 511 |
| 30, 224 | 1,350 | 3,491 | 387, 626 | 387, 490 |
| 75, 224 | 3,375 | Not run | Not run | 329 |

**Failed attempts.** A budget of half a second's bodies left 109 of the 1,350, but a desk with 5% loss and 160 ms then never caught up on 100 tips a second. Neither did it when that budget applied only after a useless try
of spare links, because loss makes tries fail by chance.

**Test.** `TestLiveOrphanFetchesPredecessorsThatTheHistoryHasOffered`, `TestNodeWithAFullDownlinkRarelyTriesSpareLinksAndOpensFewRequests` and `overload/live_orphans_starve_catch_up`.

**Cost.** None measured: that lossy desk caught up in 70 to 80 s with and without the fix. Gossip's overhead takes about a quarter on top of the payload, so a link needs more than that.
