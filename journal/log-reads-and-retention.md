# Failed reads, slow reads, the retention clock and the gap table

## A read can fail

`inbox.Log` could not return an error, so the store answered EMFILE or EIO with "no such message". A sole holder then skipped
its entry in an announcement and counted the acknowledgement as spread.

Every read now returns an error that means "unknown". The callers follow three patterns: stop and continue from the same
position (announcing, serving, the outbox), keep the input and repeat the lookup each sweep (announced keys, received bodies),
or use a lower bound where an earlier position is safe (`FindFirstAfter`).

Rejected without building it: checking all of a frame's reads first and parking the frame. It doubles the lookups, blocks the
link behind one key, and a read can still fail between the check and the use.

Of the first 1,500 fuzzer seeds, 287 had `read_error`. With `suspend` replaced by `pause`, 286 passed, and the other one also
fails without its read errors. With the errors swallowed as before, 75 of 100 of them broke P1 or P2.

EIO is the hard case, because a bad sector and a brief outage look alike. The first design kept a record of each failing page
with its first and last failure; it was wrong for either a reader that polls rarely or a disk that fails rarely. Once no read
ran under the driver's mutex, the read could simply repeat itself for 15 s before it counts as damage. EMFILE and EACCES never
become damage: they are logged, and the operator can end them without a loss.

## The core must not wait

| Option | Why not |
|---|---|
| Never wait; always answer "pending" | The key filter has 3% false positives, so that share of all live messages would wait a sweep at every hop, even on a fast disk |
| `preadv2` with `RWF_NOWAIT` | Linux only, and `open` can still block |
| Prefetch per frame in the driver | The driver would have to predict the core's reads |
| **Background reads with a bounded wait** | Chosen: a fast disk behaves as before, and a slow one gives "pending" |

Six real processes on loopback, five with the log and one empty, 1,000-byte tips, on a contended machine. The delay was a sleep
before each `pread` in a temporary build. Times are until the empty node is ready; the stall is the longest poll of any driver.

| Read delay | Tips | Before | Longest stall | After | Longest stall |
|---|---|---|---|---|---|
| None, three alternating runs | 60,000 | 10.1, 9.6, 10.1 s | 37 ms | 9.8, 9.8, 10.1 s | 36 ms |
| 1 ms, one run | 20,000 | 23.8 s | 723 ms | 4.6 s | 25 ms |
| 10 ms, one run | 20,000 | no tip in 91 s | 10.5 s | 21.8 s | 21 ms |

The cost is in random reads of old messages. Each reads a block of 16, and the limit on waiting triples that: 425 µs instead of
31 µs. That is still 77 Mbit/s of 4 KiB tips, and requests for history come in runs (25 µs each).

## The retention clock

Retention used the host's wall clock, and the simulator used true time, so it could not show the loss. The core now sets the
one clock for both. Network time alone is not enough: at a start it is the wall clock, and a minority can be wrong. Waiting for
settled time alone would stop retention in every partition and for two minutes after each start, which would also have made the
fault schedules with short retention milder. So the clock starts at the stored `CompleteUntil`, runs with the monotonic clock,
and jumps only to settled time. With plain network time in its place, `TestForwardClockStepRemovesNothing` loses 52 of 84 entries.

It still lags by the downtime until time has settled. An entry with an append time far in the future is removed only by size.

## The gap table

A gap for an expired predecessor costs its signer nothing and stayed in the manifest for a day. A flag for "need not be kept"
would have changed the record format, and left existing large manifests as they were. Instead the table keeps one gap per channel
and the 32,768 with the latest hours. The inbox never has more unexpired gaps than that, so only expired ones are dropped. After
a restart the expired ones could also fill the inbox's own table and block real gaps; it now drops them when it is full.
