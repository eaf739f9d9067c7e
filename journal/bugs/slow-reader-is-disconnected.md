# A slow reader was disconnected

**Found.** By an independent test of the clients. A client that read 20 KB/s without a pause lost its page and its stream.

**Cause.** 360 KB had one deadline, and the kernel wakes a writer only when a third of a send buffer of up to 4 MB is free.

**Fix.** The send buffer is 128 KiB, and each 32 KiB has its own deadline.

**Limit.** The reader's kernel also reports progress in steps, so a reader of a few KB/s can still look stopped. It loses
nothing if it resumes at its cursor.

**Test.** `TestSlowReaderStaysConnected`.

**Cost.** More system calls per batch.
