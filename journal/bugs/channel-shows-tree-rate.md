# A channel's queued tips showed their desk's tree rate

In `scenarios/anonymity/tree-rates.toml --seed 7001`, colluders that dropped nothing named 6.2% (4.1 to 9.2) of 357 channels.

**Cause.** A broadcast got one tree per round, but a channel could open a window in each of its desk's trees. Several cells of one tag in one round prove a tree rate, and the roster lists the few desks that have it.

**Fix.** An anonymous channel uses one of those trees, which its tag selects. A tree rate therefore speeds up a desk's channels together, and no single one.
Single tips still use all trees, so a queue of them shows the rate in a quiet network.

**Test.** `TestAnonymousChannelUsesOneTreeOfATurn`.
