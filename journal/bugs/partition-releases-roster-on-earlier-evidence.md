# A minority released its roster to new relays on evidence from before the partition

**Found by** the long fault test `NewRelaysWith4Of10RelaysEarly`, in 2 of 4 runs.

**Symptom.** New relays joined an operator who was cut off with 4 of 10 relays, formed a majority of the new roster, and accepted tips.

**Cause.** A trace of each release, with the joins 0, 3, 5 and 6 s after the cut, showed two. The service counted its node's outbound links as reachable relays, although a dead link lasts for 8 s: it had 6 or 7 links with 4 reachable relays. And it took a roster for spread under a proof of a majority that was up to 4 s old, and so older than the roster.

**Fix.** Only a neighbor that holds the new roster counts, and only a proof whose probes were sent after the node had that roster.

**Test.** `TestEvidenceFromBeforeAPartitionReleasesNoRoster`.

**Cost.** A new desk gets its roster up to one proof later, which takes about 2 s. The estimate of the reachable share, which networks of over 17 relays need when new relays outnumber the old ones, still has no margin for its sampling error.
