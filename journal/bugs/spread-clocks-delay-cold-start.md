# Open: clocks that differ by seconds can delay a cold start

**Found by** the random schedule 90002725. Nothing is lost, and the refusals are explicit and true.

**Symptom.** 16 nodes start together with `spread_ms = 3000`. One still answers busy 20 s later, because too few members agree on the time. That shows in 1 of 40 seeds, and not with `spread_ms = 500` or a warm-up of 40 s.
A smaller schedule with `spread_ms = 8000` shows such refusals in 4 of 80 seeds.

**Cause.** A node needs most of its samples within 1 s of its estimate. Without such a majority, each update moves the estimate by at most 50 ms, so that liars gain little by winning one window.

**No attempt was made.** A faster first convergence would also help the liars at each start. A longer warm-up in the random schedules would only hide the delay.

Expected failure: `spread-clocks-delay-cold-start.toml` in `TestOpenSchedulesKeepThePromises`.
