# A minority accepted a tip while most disks hung

An independent test of the core found it: syncs hung at 8 of 14 relays, and the other 6 were then rolled back.

**Cause.** Only a sync that had returned an error stopped a relay from answering probes.

**Fix.** A sync that has run for 5 s counts as failing. So do lookups that have kept a relay from storing anything for 4 s.

**Test.** `TestBlockedCommitCountsAsFailing` and the schedule `acceptance-while-reads-fail`.

**Cost.** A relay with a very slow disk counts as down meanwhile.
