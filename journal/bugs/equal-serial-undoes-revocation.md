# A failback silently undid a published revocation

**Found by** an independent test of the operator's tools.

**Symptom.** A cut-off host signed two rosters, and its standby used the same serials to revoke a desk. After the first host's return, its
next roster listed that desk again.

**Cause.** Members compare only serials, and a restored registry continued with the next one.

**Fix.** A service signs at most 100 rosters that do not spread. A restored registry skips 200 serials as soon as it has reached the
network, so the first host then warns `roster_unknown`. It skips none while it is isolated, because its roster would replace the network's
later ones. Serials from the clock were rejected: the cut-off host's would rise too, and a key has only a million.

**Test.** `TestRestoredRegistrySkipsAllSerialsOfACutOffHost`, and `TestFailbackUndoesNoRevocation/PrimaryHasTheSameSerial`.

**Cost.** Each restoration, move or power failure causes a roster. A lost roster whose holders are away is replaced without a warning, so
its revocations must be repeated; `revoke` has exited with 1 for them, because they had not spread. The gap alone does not cover a cut-off host on which the operator has run
[`rotate-signing-key`](partitioned-rotation-undoes-revocation.md) or [`recover --no-network`](no-network-exceeds-serial-gap.md).
