# A new desk was ready before its readers got any entry

An independent test saw it once, with slow syncs.

**Cause.** A catch-up ended when its entries were appended, but readers see only synced ones.

**Fix.** The node is catching up until they are synced. A failing sync has its own warning, and a backlog of an overload is not awaited.

**Test.** `TestFirstCatchUpEndsOnlyOnceItsEntriesAreSynced` and `TestAcceptedTipReachesEveryDesk/ReadyDeskServesTheHistoryDespiteSlowSyncs`.

**Cost.** Up to two syncs before `ready`.
