# Limit: a desk that runs only while it sends is named

The threat model lists this leak, and `scenarios/controls/leave-on-accept.toml` shows it. The page on erasure nevertheless advised stopping the node right after "accepted".

**Cause.** Colluders see when each desk starts and stops, and a tip is released a few seconds before its acceptance.

**Done.** The advice now says to leave the node running, and a desk that is new or usually off [needs its sender's consent](../safe-defaults.md#uptime).

**Built and removed:** a uniform random delay of each acceptance. The control ran for 900 s with 0.17 stops a second, as 50,000 members have if 1.25% stop per hour,
and the estimator's window was widened by the delay. Each column is one run of about 160 tips.

| Longest delay | None | 30 s | 120 s |
|---|---|---|---|
| Named, and the upper end of the 95% interval | 75% (81) | 6.9% (12) | 4.4% (8.8) |
| Median time to acceptance | 7 s | 24 s | 81 s |

Neither delay shows P4, and the longer one exceeds the default timeout of `send`. With an eighth of those stops, among 64 peers, 30 s left 70% named. To span as many other stops among 1,000 members, it would have to be 100 minutes.
A desk that starts to send needs an equally long wait before its submission, which was not built, and two linked tips would still leave one suspect.

Relays that hold a tip for hours before its release were rejected on paper. The desk could not learn that they had dropped it, and P1 allows only 30 s after an acceptance.

**Proof that no bounded delay fixes it.** Let a desk run only from its submission to its acceptance, for a time T. By P1, the tip appears between its start and 30 s after its stop.
Colluders see both, because a desk that proves a majority contacts some of them. If desks with that habit start at a rate λ, a guess among those whose run fits
is right with probability (1 − e^−k)/k, where k = λ(T + 30 s). P4 needs a k of 20. The users set λ, so every T fails for some network. Other desks could
imitate such a run only by falling silent for hours around it, which breaks P1 for their readers.

The case `leave-on-accept` of `TestPositiveControls` shows the leak.
