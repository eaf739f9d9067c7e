# Open: two random schedules stall

Found by sweeps under the tighter checks. No cause has been traced, and none lost an accepted tip. Of the 1,000 schedules from seed 90000001, 998 passed at 1dc6569b;
the other failure is [an early floor](floor-passes-within-the-history.md).

| Schedule | What happens | With the seeds 1 to 5 |
|---|---|---|
| 82000228 | 40% of the disks are erased while 39% of the peers are paused. Nodes stay `backlogged`, and tips pending, for 20 minutes | One seed stalls, at 25a6ab51 too |
| 82000229 | After an overload on uplinks of 3 Mbit/s under permanent tokens, answers take minutes, and a returning peer gets tips after over 30 s | One seed gets no more checkpoints, at 25a6ab51 too. The other four break only rules that 25a6ab51 did not check |

Expected failures, in `TestOpenSchedulesKeepThePromises`: `erased-disks-stall-the-chain.toml` and `overload-delays-answers.toml`.
