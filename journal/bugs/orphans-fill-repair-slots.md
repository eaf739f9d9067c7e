# The orphans of one member blocked an honest channel

An independent test with a misbehaving member found it, with 64 orphans and no answers.

**Cause.** All links shared 32 repairs. They shared the 2,048 orphans in the same way.

**Fix.** Each link has 8 repairs of its own, or 128 for orphans that three neighbors have delivered. Such an orphan also evicts one with half as many holders.

**Test.** `TestOrphansOfOneLinkDelayNoOtherRepair` and `TestFullOrphanSetAdmitsWhatSeveralNeighborsHaveDelivered`.
