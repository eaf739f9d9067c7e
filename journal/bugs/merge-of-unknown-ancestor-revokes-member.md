# Open: merging the rosters of a desk that was merely away can revoke a member again

**Found by** an independent test of [the recovery from an old backup](old-backup-revokes-returned-desk.md).

**Symptom.** After the backup, a desk is revoked and returns, and 8 branches and 32 revocations follow. The operator recovers, and then runs `recover --roster` with a roster from the time of that revocation. The command revokes the desk again, and names it.

**Cause.** Neither the backup nor the adopted roster has that roster's branch, so the registry cannot tell this ancestor from a fork.

**Why it stays.** A fork with the same revocation can have the same bytes, and its revocation must apply. To refuse both would leave a revoked desk in the network, whereas this one only needs `rotate`.
The guide says that a desk whose warning is "too far ahead" needs no merge.

**Second form.** A disk image that the service cannot detect looks like a host that was cut off. If the network's roster has evicted its branches, `recover` takes that successor for a fork. It keeps the image's revocations,
leaves desks with new keys `unconfirmed`, and strands a desk with a roster between the two. A real fork needs those steps, so the guide says to reset the stamp after each restoration of an image, which avoids all three.

**Tests.** `TestMergeOfAnAncestorThatTheBackupLacksRevokesNoMember` and `TestRecoveryOfAnOldUndetectedImageRevokesNoMember` are expected to fail.
