# `rotate-signing-key` on a snapshot left the network's signing key valid

**Found by** an independent test of the operator's tools.

**Symptom.** A service with the replaced key published a roster, and the relays applied it.

**Cause.** The snapshot did not know of that key, and gave the new one the same range of serials.

**Fix.** `recover` compares the roster's signing key with its own. If another key has its range, nothing is signed until a further
`rotate-signing-key`.

**Test.** `TestSnapshotSharesNoSerialsWithALaterSigningKey`.

**Cost.** None.
