# Invented keys used up a node's reads and its rate for recoveries

A review of gossip suspected both, and unit tests confirmed them. Neither was run on real processes.

| Cause | Fix | Test |
|---|---|---|
| A comparison counted each request toward the flood threshold, supplied or not. With 4 liars, 179 of 200 tips were recovered in 30 s, at `max_broadcast_rate=20` | A request to a link that has just missed one counts only when its body arrives | `TestInventedKeysInListingsDoNotStarveARecovery` |
| Each offered ancestor started a lookup, without a limit, and all links share one queue of reads | A link starts at most 16 unfinished reads per sweep that way | `TestUnrequestedAncestorsStartFewReadsPerSweep` |

**Cost.** On a slow disk, the rest of an honest offer is left to the history, a channel's search or the next comparison.

**Refuted.** A link that keeps answering requests for a token with no body cannot hold a tip: once 3 outbound neighbors have it, the request needs no token, and that failure bars the link
(`TestRepeatedRefusalsDoNotHoldAMessageInStrictMode`).
