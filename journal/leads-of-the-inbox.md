# Suspicions about gossip, the pool and the log that were no bugs

Each run below is simulated, with the seeds 1 to 8 unless it says otherwise.

| Suspicion | Result |
|---|---|
| With `history_s = 20`, a power loss caused time gaps. | That run predates the relays' sync of checkpoints. 14 peers that all restart with torn writes got no gap. The simulator does not run the real store. |
| With `fault_bound=0.4` and 5 of 13 relays killed, acceptance took up to 34 s. | That run predates checkpoints. Four seeds took at most 20 s. The other four killed the quorum of the directories, so acceptance stopped. |
| After all wall clocks step by 30 s, nodes need 10 to 14 s to be ready. | They confirm their time again, because a frozen machine looks the same. One run refused 2 of 316 tips, and delivered the others within 15 s. |
| Restored tips leave the pool after 256 checkpoints, and a full buffer refuses successors, which then lack `has_spread`. | By reading, both are bounds that work as designed. Such a tip is not pooled, so its sender must repeat it, and nothing is lost. |
| An expired tip stayed pooled for 55 s after an outage of 60 hours. | By reading, that is the minute for which a possible replay awaits a verdict. |
| A desk with 10 Mbit/s cannot download a long outage's backlog within 30 s. | It cannot: that link carries 9,000 tips of the largest size in that time. |
| The archive never shrinks, and took half of a disk of 4 MB. | It has a bound of about 16 MiB, for which the disk needs room. |
