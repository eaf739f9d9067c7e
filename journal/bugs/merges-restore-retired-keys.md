# Merges restored retired keys, and dropped settings silently

**Found by** leads of independent tests, and by `TestForksUndoNoRevocation`. That test runs random invitations, revocations, snapshots, backups and merges on two copies of the registry, and checks every pair of rosters. At first, 23 of 100 seeds with three copies failed.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An adoption listed a key again that this copy had just replaced | The old key counted as another desk's, and got a placeholder | A retired key identifies its desk | `TestAdoptionRestoresNoKeyThatWasJustReplaced` |
| `readmit --all` restored a key that the other copy had replaced, or undid a second merge | It could not tell those desks from a thief's victims | They need their names | `TestOnlyItsNameReadmitsAKeyThatAnotherCopyHasReplaced` |
| An adoption admitted a desk that this copy had revoked | Only a roster of a new signing key counted as a fork, and only its further indexes as new | Any roster that lacks a revocation does, with each of its placeholders | The property test |
| A key that was replaced before any roster listed it returned with a backup | No ID showed it | It gets one | The property test |
| A desk took the key of another one at its index | Only a roster after a gap of serials could contest an index | So can any, for a desk that has joined since the restoration | The property test |
| Any earlier cancellation made a merge suspend all new members | The merge did not know whether the other copy had it | The desk's ID shows that | `TestMergeSuspendsNobodyForACancellationThatBothCopiesHave` |
| A merge dropped the other copy's parameters, and its member at a contested index, without a word | Neither copy is known to be later | `recover` prints both | The same, and `TestMergeTakesOneKeyAtTwoIndexes` |
| A recovery forgot the tree rates that its roster omitted | It copied the roster's rates | It keeps a rate for which the roster had no room | `TestTreeRatesBeyondTheRoomOfARosterBlockNoRevocation` |

**Not bugs.** A desk at an index that both copies have assigned becomes `unconfirmed`, because a roster does not show whether the other key is its own later one.
No roster shows a `set` to the present default either, so the guide says to repeat it.

**Cost.** Adopting a roster that lacks a revocation leaves each desk with an unknown key `unconfirmed`.
