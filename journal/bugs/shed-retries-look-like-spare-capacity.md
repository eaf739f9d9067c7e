# A lasting fourfold overload left tips pending for minutes

**Cause.** Leaves released the messages whose priority was within a share, which assumes uniform priorities. But a priority lasts 16 rounds, so the batches filled with retries that were shed again, and the rate fell to a fifth of the capacity.
The meter took that for room and admitted more. It slowed retries only if leaves released under about a third, and it then discarded even that [signature](chosen-ids-fake-overload.md), because the load was too low to confirm it.

**Fix.** Any signature now counts as a flash crowd, which deletes the separate rule for a halved load. The load tests a signature only for 10 s after it, because idle time had discredited every second overload within 10 minutes.
A leaf releases at least its expected count less two standard deviations, which rarely changes a first wave.

The runs are simulated, with `fanout = [3]` and 20% dropping. The large ones have 100 peers with six trees per round, 10 Mbit/s, and 400/s against a capacity of 100/s.
*Lasting* is 50 s of that with seeds 1, 2 and 3, and *repeated* is 10 s, an idle 45 s and then 45 s. The figures are the p99 of acceptance.

| Version | Lasting | Repeated | The test's 20 peers |
|---|---|---|---|
| Before | 104, 82, 48 s | 137 s, and 6,452 pending | 75 s |
| Only a priority of 4 rounds | 49, 35 s | | |
| Only a least release of the batch's whole share | 38, 33 s | | |
| Any signature counts | 28, 27 s | 128 s | **130 s, and 813 pending** |
| That with the chosen least release | | | 59 s |
| That with the 10 s instead | | 30 s | 22 s |
| All three | 28, 27, 27 s | 39 s | 22 s |

The second and third rows were rejected on paper: the leaves of one burst would disagree more often, which enlarges a flash crowd's first wave.
`overload.toml` with 1,000 peers and a capacity of 20/s had a p99 of 57 s before and 55 s after. It was not run with 50,000.

**What remained.** A member that has faked a signature still makes the nodes ignore real ones until the load has confirmed them. The fifth row is about that case.
So does a real flash crowd whose load has fallen below the capacity within 10 s of its last signature. Two crowds 130 s apart among 1,500 simulated peers lost nothing, but the median latency was 31 s, against 21 s before that check.

No rule on the arriving tips can end both this and [the faked refusals](chosen-ids-fake-overload.md). A member can release exactly the tips that the leaves of a real crowd would release, so a node reacts to both at the same moment.
A shorter test of the load makes each faked refusal cheaper by as much. Only the leaves know the difference, so nodes would have to ask the leaves of the latest rounds. That was not built.

Test: `TestRepeatedFourfoldOverloadIsRefusedInsteadOfQueued`.

**Final fix.** [Admission](../admission-rate.md) no longer reads IDs. Leaves release more than the capacity, so a crowd shows in the rate itself.
Test: `TestChosenIDsNeitherCauseRefusalsNorDelayTheReactionToAnOverload`.
