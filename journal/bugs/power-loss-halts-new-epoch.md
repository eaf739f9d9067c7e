# After a power loss and the loss of two directories, a new epoch halted

**Found by** an independent test of the core.

**Symptom.** `appoint` succeeded, but all nodes lacked positions that nobody could supply, and the chain stopped 32 heights later. A second `appoint` changed nothing.

**Cause.** Relays had lost replicated checkpoints with their unsynced writes, and one relay had a later head, which became the base. `appoint` looked for holders only if three of four directories were lost, although the remaining two cannot sign those checkpoints again either.

**Fix.** Whenever the remaining directories are no quorum, the base is the newest head of which every position has a holder. The epoch has a gap if that voids replicated positions. Without such a head, it discards the history, or only the unreplicated listings.

**Test.** `TestEpochWithoutAQuorumStartsFromABaseThatHasHolders`.

**Cost.** An appointment right after all relays have restarted, and before they have restored their logs, can give a needless gap.
