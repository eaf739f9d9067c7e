# A flood of frames takes memory and slows readers

Open. `TestIndexDoesNotGrowWithAFlood` in `internal/host/conversation` is expected to fail.

## The problem

Any member can send replies and amendments at the network's rate. A desk indexes each in memory until retention removes it. With 30,000 retractions that
shared one marker, the heap grew by 116 bytes for each. Distinct markers add to that.

A page or stream that passes such frames verifies each, in about 200 µs, and so does a search for each that matches. That includes the replies, which it then omits.

## Options

| Option | Result |
|---|---|
| Evict from the index | Not built. A flood would suppress a retraction |
| Verify an amendment only when its tip is read | Not built. Forged amendments of one new tip would stall every page that has it |
| Store two bits for each verified position (built) | The scan at a start takes 7 µs per amendment instead of 200 µs. A crash loses about a minute of results, and a full disk all that follow it |
| Test an amendment's tip against a search before verifying either (built) | A search verifies no frame that cannot match |
| An index on disk | Not built. It alone bounds the memory, and needs its own handling of a full disk, damage and a restored log |
