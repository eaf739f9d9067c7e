# Open: without directories, one feed takes its desk beyond its memory

Found by an independent test of the core, on real processes: 20 tips/s of 4,096 bytes for 4 minutes took the sender to 212 MiB, and it wrote 223 MB/s.

**Cause.** Each write encodes the whole outbox, and 16,384 returned tips may be pending, without a bound on their bytes.

**Narrowed.** A channel now gets a busy answer once 4,096 tips await the directories. The same run then used 205 MiB, and ended with 19 MB/s, because the outbox is written once a second.

**What is left to try.** Bound the pending bytes, or keep public tips, which need no erasure, in a file that is only appended to. No test covers this.
