# After one outage, feeds at a third of the capacity kept the network rationed

An independent test of overload found it.

**Cause.** Feeds pause while tokens are required. Afterwards each sent its backlog at about 70 tips a second, which counted as a returning flood and doubled the next pause.

**Fix.** After such a pause, a token bucket limits a node's feeds to 20 submissions a second. That rate follows the network's load toward 92% of the threshold, and halves if the pause returns.
A fixed limit was rejected: 23 feeds would still exceed the threshold, and it would refuse bursts that a calm network carries.

**Failed attempt.** The first fix restarted the bound on pending tips from 1, and aimed at 75%. It [refused steady loads without end](feeds-stay-throttled-below-threshold.md).
With a rising target it still refused 20% in the script of [an earlier bug](burst-lowers-threshold.md), because it started so low.

**Test.** `TestFeedResumesBelowTheThresholdAfterTokensWereRequired`. In the script's 200 s, the clients' backlog had grown from 6,400 to 11,400 and 13,300.
In two runs with the fix it fell to 0, after a single period of 44 s.

**Cost.** Feeds cannot send larger bursts for at least 20 s after a pause. A member that keeps the load just under the threshold can slow them for 15 minutes; by flooding it could pause them already.
