# The leak budget and the channel limit

## The problem

The first closed form gave limits of 14, 17, 25 and 32 at 1,000, 2,000, 10,000 and 50,000 members, from 0.024 bits of drops and 0.008
of thinning per broadcast. An independent model with exact likelihoods (`internal/lab/model/window.go`) named 9 to 12% of the slow channels at
those limits. The closed form had missed:

- A colluding parent of the merge relay sees a copy's delay, and so its round. That rules out the 22% of the suspects whose cell was dropped then.
- Colluders link the merge to the release across an honest relay too, because a deep batch holds only one or two other windows.
  Together with the count, these two give 0.039 bits per window, and a longer window does not lower them.
- Leaves that read a message and withhold it force 1.24 to 1.4 windows per broadcast.
- A chain of colluders to the delay layer sees the round of the release.
- Members that cannot relay raise the colluders' share. A tenth of them multiplied the named share by about 1.3.

## Options

Named by drops, chains and uptime after 32 slow broadcasts among 50,000, all relaying. Traces add up to 1.6%. The rows with 3 copies
are for a hop loss of 1.5%, and the others for 0.5%, which forces fewer attempts but blurs less.

| Layers | Merge layer | Window | Least copies | Named | Cost |
|---|---|---|---|---|---|
| 10 | 8 | 10 | 3 | 11.5% | |
| 10 | 8 | 10 | 2 | 11.2% | None; half the bits from chains |
| 10 | 7 | 10 | 3 | 10.8% | A third single point of failure; chains double |
| 10 | 8 | 16 | 2 | 8.2% | 3.3 s for a channel's broadcast |
| 10 | 8 | 20 | 1 | 6.2% | 5.5 s |
| 11 | 8 | 10 | 2 | 7.1% | 0.2 s for every broadcast |
| 11 | 8 | 16 | 2 | 5.1% | Both |
| 11 | 8 | 20 | 2 | 4.3% | 0.2 s and 5.5 s |
| 12 | 9 | 16 | 2 | 4.2% | 0.4 s and 3.3 s |

Nothing with ten layers reaches 32, and an eleventh takes the p99 of one-shot broadcasts past 5 s. We kept ten layers and the window
of 10, lowered the copies to 2 to 4, and let the limit follow the budget: 9, 11, 16 and 22.

## What the simulator says

The model's colluders know every submission time, tell probes from trees and use the best policy. For 3 to 6 copies and channels of 32 on a
fast timer among 2,000 peers, the model names 8.5%, and the simulator's estimators 0.3% (0.1 to 1.9). We kept the model's limit,
since the estimators are only a floor. The gap is unexplained: it may be a weak adversary or a pessimistic model.
