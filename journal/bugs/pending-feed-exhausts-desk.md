# Without directories, one feed took its desk beyond its memory

Found by an independent test of the core, on real processes: 20 tips/s of 4,096 bytes for 4 minutes took the sender to 212 MiB, and it wrote 223 MB/s.

**Cause.** Each write encodes the whole outbox, and 16,384 returned tips could be pending, without a bound on their bytes. The later limit of 4,096 tips that await the directories left 205 MiB.

**Fix.** A node answers busy once its pending messages have 4 MiB. Public and other tips are counted apart, so that a refusal of one kind shows nothing of the other.

**Test.** `TestBytesOfReturnedBroadcastsAreBoundedForEachKind`. One run like the first, on real processes, peaked at 59 MiB and wrote 13 MB/s on average. The desk took 987 tips, and all were accepted after the outage.

**Cost.** While the directories are down, a desk takes about 1,000 tips of the largest size of each kind, instead of 4,096 in a channel and 16,384 single ones.
