# Keeping revocations across copies of the operator's state

**Problem.** Members took any roster with a higher serial. Four fixes tried to keep an outdated host from signing one, and each left
[a case](bugs/no-network-fork-undoes-revocation.md), because [that host cannot always know](bugs/revoked-relays-confirm-recovery.md) that it is outdated.

**Decision.** The member checks, because it holds the revocation. Each roster [lists IDs of the latest revocations](../docs/membership.md#revocations), and replaces only a roster whose IDs it has.
The operator's `--stolen` and `--undo` exempt the serials of the retired keys.

| Option | Result |
|---|---|
| Compare the entries | Not built. It needs no list, but misses a key that was revoked and then replaced, and a node would have to download each roster that it refuses |
| A hash chain of all rosters | Not built. A desk that was away cannot verify it, and every lost roster would strand its holders, even without a revocation |
| One ID per key | Not built. Revoking half of the relays would evict the whole list |
| A random ID per roster | Not built. With a hash of the keys, repeating a lost `revoke` on the standby is enough |
| Only refuse the roster | Built. The relay that held the outdated one served the revoked desk |
| Also pass that relay no tips | Built. It still got them as a leaf of the senders' trees. So its neighbors now offer it their lower roster, which makes it stale |
| End that state when the merged roster arrives | Built. The revoked desk read a tip while that roster was pending, so the state lasts until the activation |

The merge showed one more hole: adopting another copy's roster listed a key again that this registry had revoked and replaced. Each desk's record now keeps its retired keys.

An independent test of the first version found these holes on real processes, beside [its size](bugs/tree-rates-block-rosters.md):

| Hole | Fix | Test |
|---|---|---|
| A merge admitted a desk that had joined only at the lost host, and that the standby had revoked by name | If such a revocation exists, a fork's unnamed members stay out until `readmit` | `TestMergeReadmitsNoDeskThatWasRevokedByName` |
| A merge silently shut out a revoked desk that had returned at the other copy | `recover` names it, as after an adoption | `TestMergeNamesADeskThatHasReturnedOnlyAtTheOtherCopy` |
| By reading, a desk's new key at one copy passed for its revocation at the other | The two have different IDs, and adopting a roster that lacks a revocation readmits no revoked desk | `TestNewKeyAtAnotherCopyUndoesNoRevocation` |
| By reading, `--undo` was ignored for a roster with a lower serial | It applies | `TestUndoOfAForkKeepsNoneOfItsRevocations` |
| Revocations of the previous release were not listed | The first roster after the upgrade lists them as one | `TestRevocationOfAnEarlierReleaseEntersTheLog` |
| The key of the operator's node was exempt, on the wrong guess that members would never get a roster with its old one | It counts like any other | `TestOutdatedRegistryRestoresNoDirectoryKey` |
| All upgraded nodes refused the rosters of a standby with the previous release, so its revocations had no effect | This release always writes the list, and a roster without one is not checked. So a host of the previous release is as unsafe as before | `TestStandbyOfAnEarlierReleaseCanPublish` |

A second independent test found more:

| Hole | Fix | Test |
|---|---|---|
| The previous release drops the list from the registry, so after its upgrade a standby could sign nothing | The service merges its newest roster's list | `TestUpgradedStandbyCoversTheRostersBeforeIt` |
| If that standby had signed, a desk that was away refused all later rosters, and the merge for it shut out another desk | The new list exempts the serials before that roster, which replaces them unchecked anyway | The same |
| A merge admitted the holder of a revoked invitation once the real desk had joined | The record keeps that a desk was revoked | `TestMergeAdmitsNoHolderOfARevokedInvitationAfterTheDeskHasJoined` |
| A merge dropped the revocation of a desk that had a new key at this copy | That desk becomes `unconfirmed` | `TestMergeShutsOutADeskThatOnlyThisCopyHasGivenANewKey` |
| A second revocation of a readmitted key had the ID of the first | A repeated ID is hashed again | The same |

**Later fixes.** An evicted ID counted as included, until the list got [branches](bugs/long-fork-undoes-revocation.md). It now also [identifies each revoked desk](bugs/fork-admits-revoked-invitation.md),
and a property test has found [more holes in the merges](bugs/merges-restore-retired-keys.md).

**Cost.** A roster grows by up to 144 bytes. A desk that alone got a lost host's revocation or change of key sends nothing until the operator repeats or merges it; it used to drop that revocation silently.
A host that was cut off and revoked a desk needs `recover --roster`, where `recover` was enough. No path of a tip has changed among nodes with one history, so nothing was simulated.
