# First hops that spare suspects, and adapt

**The gain of adapting in the tables below was an error of the model.** It drew an attempt's outcome and its linked merge independently, so the posterior no longer summed to 1, and
a clamp at 0 turned that drift into a named share. With the correction, the best of eight adaptive policies permits 16.6 and 50.6 broadcasts among 1,000 and 50,000 members, against 16.4 and 50.4 for sparing alone.
[The channels' account](channel-account.md) has the present limits.

## The problem

The leak budget assumed that colluding first hops drop every cell. They learn more if failures are rarer, so they can spare the suspects that will
probably lose few cells. They can also concentrate on the suspects that are likeliest so far.

## The policies

Percent named by drops, chains and uptime in the model, at the former limits of 9 and 22, with 2,000 to 4,000 trials (±0.1 to 0.4).
A suspect is selected if one of its first s cells reaches a colluder. The attacked suspects have the share m of the posterior.

| m | s | Bits per broadcast | 1,000 members | 50,000 members |
|---|---|---|---|---|
| 1 | 10 | 0.073 | 3.8 | 3.3 |
| 1 | 3 | 0.090 | **4.5** | 4.5 |
| 0.8 | 4 | | 4.5 | 4.6 |
| 0.6 | 5 | 0.076 | 4.4 | 5.2 |
| 0.5 | 8 | | 4.3 | **5.2** |
| 0.4 | 10 | 0.062 | 4.3 | 5.2 |
| 0.25 | 10 | 0.046 | 3.7 | 4.0 |
| From 1 to 0.5 over the channel | 3 to 6 | | 4.3 | 4.5 |
| 0.15, and s = 2 for the others | 6 | 0.087 | 4.1 | 3.7 |

With traces, the former limits named 5.0, 5.0, 5.1 and 5.8% among 1,000, 2,000, 10,000 and 50,000 members, so P4 did not hold in the model.

## Options

Percent named at 9 among 1,000 and at 22 among 50,000, with traces.

| Change | Named | Cost |
|---|---|---|
| None | 5.0, 5.6 | |
| Merge in layer 7 | 5.1, 5.3 | A third single point of failure |
| Windows of 12 rounds | 4.6, 5.6 | 1.1 s |
| Always 3 copies | 5.4, 7.1 | |
| Four leaves, and 2 to 4 copies | 4.8, 5.2 | A desk sends fewer windows |
| An eleventh layer after the branch | 4.3, 4.5 | 0.2 s for every tip, and 10% more cells |
| **Limits of 8, 10, 14 and 18** | 4.1, 4.3 | One to four tips per channel |

We shortened the channels, because latency and bytes already miss their targets. Skipped windows should give that length back.
With 75% of 50,000 members relaying, the limit of 6 still reaches 4.8%, with an upper end of 5.1.

## The scripted adversary

`covert` has method 512. These are nats per broadcast and named shares of `failed_windows`, against `controls/spared-suspects` with channels of 32.

| Estimator | Drop everything | Spare | Spare and adapt |
|---|---|---|---|
| As it was | 0.021, 16% | 0.026, 21% | −0.007, 2% |
| Copies in distinct rounds, and a fitted rate of failures | 0.023, 20% | 0.028, 21% | −0.004, 2% |
| That fit may also raise the success, and honest first hops are measured over the whole log | 0.040, 30% | 0.085, 61% | 0.069, 46% |

Against the default window those changes gain nothing: 0.015 nats before and after, on one run among 1,000 peers. With ticks three periods apart it is 0.032, about half of the model's figure.

## Wrong guesses

- Choosing the adaptive policy by its mean bits picked s = 6, which names fewer senders than s = 8. The adaptive attack has fewer bits and still names more.
- Narrowing the attack toward the end of a channel seemed right, and was worse than a constant share.
- One added constant in the closed form cut the limit among 1,000 to 7. The gain of adapting grows with the network, so it needs its own factor.
