# One changed bit dropped desks from the registry without an error

**Found by** an independent test of the operator's tools.

**Symptom.** With a bit cleared in a leaf's element count, `list` omitted 8 of 60 desks, and the next import invited two revoked ones.

**Cause.** Checksums cover only the records that are still reachable, and only members were counted.

**Fix.** bbolt puts a page's first key directly after its elements, so that key's offset repeats the count, and the page walk compares
them. A count in the network's record was the first plan, but it would not protect registries that are stored already.

A damaged name in a leaf or branch had the same effect on a command that looks up one desk: it found none, and invited a revoked desk anew.
So every command now runs the check of all records that only `backup` ran, and that check looks each desk up by its name.

**Tests.** `TestDamagedElementCountDropsNoDesk` and `TestDamagedKeyOrClaimIsReported`.

**Cost.** Each command decodes all desks once. The service does so after each command, and once a minute.
