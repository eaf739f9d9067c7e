# Which single tips need a window, and who gets the next tree

## The problem

The p99 of `peak.toml` was 10 to 14 s among 3,000 peers, at a median of 3.9 s. Its k-th busiest desk sends 0.45 / √k tips a second at any size. A tip got a window
if two others were pending at its desk, and a tip is pending for 6.5 s. So most tips of the five busiest desks, which send 3% of all, took 9 s or more.

## What a window protects

Linked tips without windows [name their sender](bugs/queued-tips-add-up.md). But colluders must first pick those tips out of all others. If a desk has the share s of
a run of tips, naming it for that run is right for s of them, whatever the evidence. So the rule that keeps P4 is a bound on that share, and not on a time.

| Rule for a third tip without a window | Largest share of a run | Fake tips that defeat it, per real tip | A public feed defeats it |
|---|---|---|---|
| Before: neither of the others is pending, and the log has grown by over 8 entries | 25% | 4, if the tips are over 3 s apart | Yes |
| Now: 20 first messages for each tip beyond two, and no two others are queued | 5% | 20, unless the tips queue | No |

The new rule is stronger for a person's pace, and weaker in one case: a desk that sends 0.3 to 1.8 tips a second in a quiet network, while colluders fake 6 to 36 a second.
No rule can tell a fake load from a real one, because tips are anonymous.

## Bursts

- A burst had two trees at the measured loss. Colluders that withhold only messages are not measured, so the hop success now counts as at most 0.98, which gives three.
- Three trees in turn would keep the busiest desk 74% busy. So a new burst starts at once, and a turn that a running burst loses looks like a lost tree.
  [An earlier entry](latency-tail.md#rejected) rejected that because a gap marks a busy desk. It does only if the burst lasts longer for it.
- `max_burst_size` was 6. It is now the largest size whose arrivals name 2% in the closed form: 7, 10, 12 and 16 among 1,000, 2,000, 3,000 and 10,000 members.
- The tree limit counts trees, and no longer depends on any estimate of their arrivals.

## Results

Each figure is the p99 of one simulated run with seed 1. The first four rows have the tree of ten layers and the earlier monitor. The share rule and the preemption were not measured apart.

| Scenario | Change | Before | After |
|---|---|---|---|
| `peak`, 3,000 peers | The share rule, preemption and three trees | 14.2 s | 5.2 s |
| `busy-desk` | Linked single tips share a window | Over 175 s | 41 s |
| `newsrooms`, 3,000 peers | All of those | 64 to 79 s at 67a7658 | 58 s |
| | Tree rates of 2 to 8 for its 19 busiest desks | 58 s | 11.4 s |
| | Eleven layers, the channel account, skipped windows and the new monitor | 11.4 s | 18.2 s |
| `host-loss`, 3,000 peers | A hop success of at most 0.97, for four trees | 8.0 s | 8.0 s |
| | At most 0.94, for six trees | 8.0 s | 6.0 s |

Six trees would about reach the target of `host-loss`. We kept three, because six double what passive colluders see of every tip, and what a flood can pass through the leaves.

## A higher tree limit under loss: built and removed

Commit cd747e11 has it. Without a current bitmap, the limit rose in proportion as the estimated arrivals fell, up to 128 trees. The p99 of `no-directory` among 1,000 peers was 185 s with it
and 183 s before, because bursts of 7 fill only 44% of the rounds. Colluders that hide arrivals obtained 11.0 trees per tip against a limit of 10,
and 7.5 against 6 with a quarter behind NAT. Two tests caught that.
