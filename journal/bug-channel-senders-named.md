# Colluders named 9% of default channels

**Found by** an independent test of networks of 1,000 members.

**Symptom.** Among 1,000 simulated peers, after a roster update and the loss of the directory, an estimator written for
that test named 8.8% of the channels. The lab's best named under 1%.

**Cause.** [Cover windows were aligned](bug-cover-windows-synchronized.md), so in most rounds every delayed cell was a
real copy. The lab missed it because all of its traces began at a release.

**Fix.** Cover windows open at random. The lab has the attack as the estimator `delayed_copies`, and `chained_windows`
adds it to the other evidence.

**Test.** `TestWindowControls/no-cover-windows` shows that the estimator catches a network without cover windows.
`scenarios/anonymity` measures the product.

With the alignment built in again, `delayed_copies` gained 0.11 to 0.15 nats per broadcast in three runs among 1,000 peers,
against at most 0.013 without it. It named only 1 of their 68 channels, so it may be weaker than the original estimator.
That one names 0 of 155 channels of the fixed build.
