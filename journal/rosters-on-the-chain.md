# Ordering the operator's changes

**Problem.** Two copies of the registry could both sign, and the highest serial won. A copy learned that it was stale only from a later roster, so a cancellation without one
[left no trace](bugs/snapshot-without-evidence.md), and a partitioned host [could undo its standby's revocations](bugs/no-network-fork-undoes-revocation.md).

**Decision.** The directories keep [one compare-and-swap register](../docs/checkpoints.md#the-operators-changes). The plan was that each change names the hash of the previous one, and counts
only once a checkpoint lists it. These parts of it were changed, by reasoning unless a test is named:

| Plan | Built | Why |
|---|---|---|
| A change counts once a checkpoint lists it | Once a quorum of directories has applied it | A chain without most relays signs no checkpoint, and only a roster repairs it. Raft still commits |
| An epoch names the roster that repairs such a chain | `appoint` does not count the silence of revoked relays, and the new directories list the roster | It needs no second path for rosters, and no offline key unless the directories are lost too |
| The register holds a hash of the registry | A random ID and the serial | Two copies can reach the same content. The serial lets a standby exceed a roster that was listed and then lost |
| Nodes take only listed rosters | The operator's host releases only listed ones | A thief of the signing key can list a roster too, so the check would stop only honest hosts. A returning desk needs the roster before it can link and get a checkpoint |
| The operator's node proposes | The service calls the directories | Members refuse that node after some recoveries, and it need not be a directory |
| Every roster waits | Not while the operator's node is the only directory | That quorum is on the stale host itself, so it proves nothing. After a restoration, a revocation would wait for the offline key |
| Every change names the previous one | After `recover`, a new signing key's change follows any of a retired key | A thief who keeps writing would win every race |

A directory used to campaign only with a proven time, which takes a majority of the relays. It now also campaigns while a change waits, or the lost relays could never be revoked after a restart.

**What was not deleted.** The plan expected the operator's detection of forks and snapshots to go. Each part still has a case that the register does not cover:

| Part | Case |
|---|---|
| The proof of a majority after each start, the gap of serials and the bound of 100 rosters | Every new network has a single directory, and an upgraded one has none at first |
| The birth time and the boot ID | Cancellations that were never listed |
| Contested indexes, and the neighbors' vote on a conflicting roster | A host can list a roster, give it to one relay and be lost. The chain has its serial, but not its members |

Eight parts were later disabled one at a time: those three of the first row, the wait of a new key, the birth time, the boot ID, contested indexes, and the roster after each cancellation. Each made 1 to 8 of the package's tests fail.

Requiring four directories for the first roster would remove the first row, and replicating the rosters themselves the third. Neither was built.

**Cost.** Joins and rosters wait while the directories lack a quorum, so a corrupt leader can delay a revocation until the offline key replaces it. Each version takes one more write of the registry, and each join a call to every directory.
With a single directory and a pending roster, `revoke` waits for one or two more checkpoints.
