# A flood of frames took memory

Fixed. The tests are `TestIndexDoesNotGrowWithAFlood` and `TestFloodAndDamagedTableLoseNoRetractionOrCharge` in `internal/host/conversation`.

## The problem

Any member can send replies and amendments at the network's rate. A desk indexed each in memory until retention removed it. With 30,000 retractions that
shared one marker, the heap grew by 116 bytes for each.

## Options

| Option | Result |
|---|---|
| Evict from the index | Not built. A flood would suppress a retraction |
| A Bloom filter of the markers | Not built. A flood would exhaust other members' channels |
| A durable index | Not built. It needs its own handling of a crash and a restored log |
| Verify an amendment only when its tip is read | Not built. Forged amendments of one new tip would stall every page that has it |
| Store two bits for each verified position (built) | The scan at a start needs no signature check of 200 µs |
| Test an amendment's tip against a search before verifying either (built) | A search verifies no frame that cannot match |
| A hash table that overflows to a file, and is rebuilt at each start (built) | The heap grows by under 2 bytes per frame, for the pages' checksums and the bitmaps of positions. The scan takes 12 to 13 µs per frame in place of 7 to 9 µs |

A page whose write fails stays in memory. A wrong checksum rebuilds the table from the log before the request is answered. The core must not read the file, so a
request counts the logged markers first, and the core adds the pending ones and the latest 4,096.

## What remains

A page or stream that passes such frames verifies each. A node that starts on a full disk holds the whole table in memory.
