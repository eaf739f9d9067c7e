# A read outage hid an intact segment for good

Found by an independent test of the clients.

**Symptom.** Reads failed with `EIO` for 40 s while one page was requested. Afterwards, and after a restart, the node served 200 `unreadable` gaps for 200 intact tips.

**Cause.** After 15 s, `readRange` returned zeros for `EIO`, which failed their checksums like damage. Every repair then acted on that: the index was overwritten with
`kindLost`, recovery truncated the segment, and key files were merged without their unread blocks.

**Fix.** Only bytes that were read, or that provably do not exist, can be damaged.

- A failed read is an error, however long it lasts. The exception is a read that fails for 15 s while the manifest stays readable past the page cache (`errBadPage`).
  Readers and the core skip such a page, or one bad sector would block them until retention.
- Nothing stored depends on an `errBadPage`, and the core's cache keeps such a result for 5 s. An index or key file with a bad page is replaced only by one that is known to be complete.
- `kindLost` entries are checked against the records once per start, which also recovers the segments that the bug has hidden.

| Option | Verdict, by reasoning |
|---|---|
| Never treat `EIO` as damage | One bad sector would stop every reader at its position for up to a day |
| Keep the timeout, and only store nothing | During an outage of the device, a reader would skip the whole log, with gaps |
| Probe another page of the same file | A file of one page has none |

**Cost.** A node whose log ends in a bad sector does not start. A key file with a bad sector and keys of removed entries leaves its lookups undecided until it is readable, deleted or
expired. Outside Linux the probe may be served from the cache, so an outage can still give a reader `unreadable` gaps.

**Tests.** `TestReadOutageHidesNoEntryAfterwards` and `TestIntactRecordsThatTheIndexListsAsLostAreRecovered`.
