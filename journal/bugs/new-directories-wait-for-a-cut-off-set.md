# New directories signed nothing if only the operator reached the old ones

All directories were cut off from the other relays, but not from the operator, who appointed a new set among the majority. The command saw that the old set had the index,
so the epoch inherited one that the new set could not fetch. Tips stayed pending.

**Fix.** While the command awaits the first checkpoint, it asks the holders of the index whether they reach most relays. If none has for 15 s, while a quorum of the new set does, it signs a further epoch that rebuilds the index.
A check before the first epoch would miss a holder that has yet to notice the cut, or that fails during the transfer.

Test: `TestTipsOutlastTheLossOfTheQuorum/ReplacementOfASetThatOnlyTheOperatorReaches`.
