# Six failed bursts named 13% of single tips

**Found by** measuring forced retries beyond the usual three, with first-hop drops.

**Symptom.** Among 1,000 simulated peers with a directory that excludes nobody, 3, 6 and 12 failed bursts named 1.7%,
13.5% and 44% of the senders. Leaves that shed or refuse a tip cause such failures.

**Cause.** A tree that a colluding leaf sees rules out the fifth of the peers whose first hop dropped in that round.
Nothing bounded the unmerged trees of one tip.

**Fix.** After the burst in which a tip's trees have probably reached the leaves 4 times, it goes on in windows. The
same runs now name 0.3 to 0.5%, also after 30 failed bursts.

**Test.** `TestRetriedOneShotBroadcastGoesOnInWindows`.

**Failed attempts.** Counting arrivals by the directory's hop success changed nothing, because a corrupt directory
reports none. The higher of that and the estimate from batch sizes still let `selective` colluders name 5.5% after 12
bursts, because they withhold cover. So a tree now counts at least a quarter with a bitmap, and a tenth without. The old
estimators also took the windows for trees and ruled out the sender, which flattered the fix; `mixed_retries` does not.

**Rejected.** Windows from a fixed third burst on would triple every latency without a directory.

**Cost.** A retry in a window takes 2 s longer, and succeeds less often while many relays drop.
Among 1,000 peers of `no-directory.toml`, the p99 rose from 205 to 317 s, in one run each.
