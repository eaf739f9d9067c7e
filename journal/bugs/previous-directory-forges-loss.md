# Open: The only directory of the previous epoch can forge a loss, unless it has handed over

**Found by** a review of the checkpoints.

**Symptom.** Every node records a time gap. By reading, a report that is dated in the future also outranks all true ones.

**Cause.** A report of a loss needs a quorum of the epoch that it belongs to, and the keys of the previous epoch never retire. A network usually starts with one directory, and its second epoch has four.
That one directory can therefore sign a head with invented replicated positions at any later time.

**Fix, in part.** `appoint` gives a running single directory the epoch first. It adopts that only if it has declared nothing replicated after the base, and signs nothing afterwards.
Such an epoch is marked as a handover, and refutes every report of later positions. After three refusals, `appoint` signs an ordinary epoch, so no real loss is hidden.
The mark is in the low bits of a time, because a new field would keep nodes of the earlier release from parsing the epoch.

**What remains.** The key stays valid if that directory was down, ran the earlier release, or refused. Its reports then cannot be told from those of an epoch that has spread late.
A check of the report's date was rejected: a forger can use the present date, and a step back of network time would hide a real loss.

**Tests.** `TestOnlyACompleteHandoverRefutesALoss`. Expected failure, for an epoch without a handover: `TestOnlyDirectoryOfThePreviousEpochCannotForgeALoss`.

**Cost.** One more call, and up to three more surveys, when a single directory is replaced.
