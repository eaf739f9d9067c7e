# Colluders named 9% of default channels

**Found by** an independent test of networks of 1,000 members.

**Symptom.** Among 1,000 simulated peers, after a roster update and the loss of the directory, an estimator written for
that test named 8.8% of the channels. The lab's best named under 1%.

**Cause.** [Cover windows were aligned](cover-windows-synchronized.md), so in most rounds every delayed cell was a
real copy. The lab missed it because all of its traces began at a release.

**Fix.** Cover windows open at random. The lab has the attack as the estimator `delayed_copies`, and `chained_windows`
adds it to the other evidence.

**Test.** `TestWindowControls/no-cover-windows` shows that the estimator catches a network without cover windows.
`scenarios/anonymity` measures the product.

**The adopted estimator was at first weaker than its original.** It dated a broadcast's windows from the first colluding leaf, and so missed those
after a withheld release. It now begins at the announcement (`TestWindowsAfterAWithheldReleaseAreInferred`), and measures the cover in idle rounds too, which gained only 0.02 bits.

Both ran on the same 146 channels of a build with the alignment put back: the original scenario at 0.6 tips a second, seeds 21 to 26. The last two seeds were
not used for the repair; on those the original names 3 of 50, and `chained_windows` 8.

| Estimator | Named | In the top 10 | Gain in the sender's rank over the original, in bits, with its standard error |
|---|---|---|---|
| The original | 8 | 31 | |
| `delayed_copies` before | 10 | 21 | −0.48 (0.11) |
| `delayed_copies` now | 11 | 28 | −0.10 (0.09) |
| `chained_windows` now | 14 | 34 | +0.09 (0.12) |

On the fixed build, in `dead-directory.toml` with seed 3001, the original names 8 of 890 channels and `chained_windows` 10. The reproduction's control names 1 of 70.
