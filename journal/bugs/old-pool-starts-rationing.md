# Open: a desk that returns with an old pool causes busy answers

**Found by** an independent reading of the core, and then shown in the simulator. No tip is lost or repeated.

**Symptom.** A desk stops during an outage of the directories, with a pool of about 900 tips at a `max_broadcast_rate` of 40. It returns after the floor has passed them. The network then requires tokens for about 40 s, and a few submissions get a busy answer.

**Cause.** The desk cannot learn that those tips were listed, so it offers them again. Other nodes pool such a repeat, because its sender may have missed the listing. The directories set each aside, and count it as load, which it is.
It takes a pool of over 3 s of the threshold, which is 1,350 tips by default. With a history that outlasts the absence, the same runs have no violation.

| Option | Verdict |
|---|---|
| A desk with a gap drops its restored pool | Not built. That pool also has the accepted tips of an abandoned branch, which only their holders can have listed again |
| The directories do not count repeats | Not built. Any member could then flood with recorded tips |
| A desk offers its restored pool at a fraction of the threshold | Built and discarded, at a quarter of it once the floor has passed the desk's head. No run of 24 had such a busy answer, against at least 19 before. But in 2 the desk's own tips were answered after 44 and 53 s, because it must not offer those first. That wait grows with the pool, to 18 minutes for the tips of a 10-minute outage at the peak rate. Desks that return at different moments would also add up |

Expected failure: `old-pool-starts-rationing.toml` in `TestOpenSchedulesKeepThePromises`.
