# Retention undid a retraction

**Found.** By an independent test of the clients, on real processes. A restart turned `retracted` back into `corrected`. A tip whose desk returned after retention had removed its retraction had no status, and a
late correction restored a cancelled item at a webhook. Beyond 1,000 tips that followed their amendments, the loss was a documented limit.

**Cause.** The node copied an amendment only while it could see that a stored tip followed it in the log. That test used the index of the log alone, and retention did not wait for the copy.

**Fix.** One invariant replaces the cases: a tip's status is that of the highest amendment that the desk has ever had. Retention waits until the amendments of its entries are in an
archive, whatever their tips. The archive evicts its oldest chunk beyond 16 MiB, but keeps the amendments of stored and pinned tips. A secret's file records an accepted
retraction too, for a desk that has never had it.

**Rejected.** A hidden copy of the amendment behind its tip helps only if the log still has the amendment when the tip arrives. A memory of retractions in `forward` would leave other readers wrong.

**Test.** `TestStatusDependsOnlyOnTheAmendmentsThatTheDeskHasHad` (24 seeds of arrivals, restarts, pins and retention), `TestFloodEvictsNoAmendmentOfAShownTip`, `TestSecretFileGuardsItsTip`.

**Cost.** Up to 16 MiB outside `retention_size`, more if stored tips have more early amendments. The text of an amendment outlasts `retention_age`. Retention reads and verifies each frame
once more, and waits for the scan at a start. A damaged chunk fails the requests that meet a tip with a secret, until it is deleted.

**Limit.** A tip that arrives after 16 MiB of later amendments have left the log has no status. A member can cause that with about 4,000 broadcasts, but only once retention has
removed them too.
