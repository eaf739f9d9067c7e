# After one outage, feeds at a third of the capacity kept the network rationed

An independent test of overload found it.

**Cause.** Feeds pause while tokens are required. Afterwards each sent its backlog at about 70 tips a second, which counted as a returning flood and doubled the next pause.

**Fix.** After such a pause a node's feeds restart with one pending tip. That limit follows the network's rate toward 75% of the threshold, until it is 256 again.
A fixed limit of 20 tips a second was rejected: 23 feeds would still exceed the threshold, and it would refuse bursts that a calm network carries.

**Test.** `TestFeedResumesBelowTheThresholdAfterTokensWereRequired`. In the script's 200 s, the clients' backlog had grown from 6,400 to 11,400 and 13,300.
In one run with the fix it fell to 1,900, after a single period of 43 s.

**Cost.** A feed needs at least 37 s to regain its full rate. A member that keeps the load above 75% after a flood keeps feeds slow; by flooding it could pause them already.
