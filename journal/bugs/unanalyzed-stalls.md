# Open: cells fill thin uplinks, and stall the chain

**Found by** sweeps of random schedules under the tighter checks. No accepted tip was lost.

**Symptom.** In 82000229, 32 peers with uplinks of 3 Mbit/s get 90 tips a second under permanent tokens. Answers take minutes, and a returning peer gets tips after over 30 s.

**Cause.** The tokens admit more trees than the uplinks carry. Their datagrams took 296 MB against 63 MB for all links, 2,249 links were replaced, and the directories signed 25 checkpoints in 290 s.

Admission does not react, because the network carries only 10 to 20 tips a second. That is below the sixteenth of `max_broadcast_rate` from which a lag counts as congestion, and nearly all tips are stored within 20 s.
A lower allowance of tokens would not help either: the desks' stocks of 64 cover the whole load. [One cause of the slow recovery](stalled-leader-repeats-whole-entries.md) is fixed.
The directories still lose their leader every few seconds afterwards, although it sends only 1 to 5 KB a second of raft messages. What delays those was not traced.

The same sweeps found two other stalls, which are fixed: [an epoch needed a withheld checkpoint](epoch-needs-withheld-checkpoint.md) in 82000228, and stored public tips never left while tokens were required in 90000649.

**Later trace.** The tokens are not the cause: cover alone takes 105 to 130% of these uplinks, whatever is admitted. Tips now keep [a quarter of the uplink](../uplink-scheduler.md), and all of four seeds still answer late.
Relays that asked the monitor for a longer stride did not help: it rose to 2, and returned to 1 when the bitmaps stopped. Left to try: a stride that needs no monitor.

**Less cover is enough after a cut.** The schedule of [the backlog on lossy uplinks](backlog-on-lossy-uplinks.md) keeps the promises only with its longer rounds. At its original `round_ms` of 500,
an idle node uploads 1.4 of its 3 Mbit/s on average instead of 0.8. An independent test then got answers over 30 s after the last fault with each of six seeds.

Random schedule 640147 has the same uplinks and rounds, and 90 tips a second. It answered 82 tips up to 3 s late at first, and later none. One of four other seeds answered 2 late.

Expected failures: `overload-delays-answers.toml` and `backlog-behind-cover.toml` in `TestOpenSchedulesKeepThePromises`.
