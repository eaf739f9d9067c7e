# A successor's last bursts were futile without its failed predecessor

An independent audit found this regression of [an earlier fix](bug-failed-predecessors-block-feed.md). Two stored tips failed undelivered in a healthy network.

**Cause.** A tip that the sender's retention had removed caused no resend, so all its last bursts arrived as orphans.

**Fix.** It causes resends of the predecessors that had already failed at its removal.

**Tests.** `TestLastBurstsOfARemovedBroadcastComeWithThoseOfAnEarlierFailedOne` and `core/removed_successor_gets_no_resend`.

**Open.** The script still failed in 2 of 23 runs, so it is an expected failure. The cause is not traced; the predecessor's `retryAt` may outlast the successor's last bursts.
A trial that reset that backoff passed 16 of 16 runs, which is too few to tell. It was not kept, because its effect on an anonymous channel's exposure was not checked.
