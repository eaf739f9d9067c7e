# Accepted IDs outlasted their erasure

Independent tests of the core and of the sender found three cases in which the outbox kept the ID of a tip whose acceptance a client had seen.

| Case | Cause | Fix | Test |
|---|---|---|---|
| A crash within 5 s of the 201 | The report was only in memory, so the next process took "unknown" for "unseen" | Only the file of a clean stop says that its records are unseen | `TestAcceptanceFromBeforeACrashCountsAsReported` |
| A 201 during a clean stop | The last write preceded the last response | It follows the API's shutdown | `TestAcceptanceThatIsReportedDuringTheStopIsConcealed` |
| One lookup every 4 s | Each report reset the one timer | The timer follows the earliest deadline | `TestLaterReportDoesNotPostponeAConcealment` |

Storing each report before its response would be exact, but costs three syncs for each lookup of a feed's receipts.

**Cost.** After a crash and a second restart, an acceptance that no client asked for in between is found only by its idempotency key.
