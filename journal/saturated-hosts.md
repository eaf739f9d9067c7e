# Admission on saturated hosts

[The busy share](busy-share.md) has replaced this share's evidence. Its invariant still holds.

**Problem.** [2,048 real nodes at 16 per core](real-machines.md) refused only 6% of the tips, from 35 s after the start of the load, and left 40% pending. Hop success stayed between 0.5 and 0.9 for 40 s after the load had ended.

**Cause.** Admission measures the tips that arrive, and failing trees hid the demand. A saturated relay [lowered its capacity](elastic-slots.md#the-stride), but only if unlisted tips accumulated or the slots had their longest extension.
That lower capacity then applied to the stored tips too. Their retries exceeded it for over 15 s, which the relays reported as a flood. The network required tokens from 50 s on, which added work and dropped the tips that had passed the trees.

**Invariant.** A lack of CPU time refuses new tips. It never sheds, slows or rations those that are stored.

| Option | Verdict |
|---|---|
| Keep the lower capacity, and exempt it from the report of floods | Rejected: the median of the capacities does not show its cause, and leaves would still shed |
| Every node refuses by the bitmap's stride and hop success | Rejected: a corrupt monitor could refuse nearly all tips |
| A desk refuses only if its own host is saturated | Rejected: desks on other hosts would go on filling the same trees |
| **Saturated relays report a share, and every node takes the median** | Chosen. It reuses the survey of capacities, and replaces a control loop with a function of the evidence |

The share is the cube of the burst success over 0.85, or of the usual pool over the present one. The exponent was not tuned.

**Result.** With stripes, which changed at the same time, the same run refused 5.6% from 25 s on, required no tokens, and left 12 tips pending. Its own gain was not measured apart from theirs.

**Not solved.** Refusals still begin only at the longest stride, about 20 s into an overload. The share also oscillates with a period of about 20 s, because the saturation ends as soon as the load falls.
