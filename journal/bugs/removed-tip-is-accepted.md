# A sender with a longer retention accepted a tip that the network had removed

An independent test of the core found it. Senders were paused for 50 s with a pending tip that had spread, in a quiet network with a retention of 25 s.
They accepted it 2.5 s after resuming, and a reader that had returned meanwhile never got it.

**Causes.** A tip failed only once its removal was proven, which takes at least 5 s, and acceptance did not wait for that.
And a claim is the append time of another node, so it did not cover a last tip that the sender had logged slightly later.

**Fix.** Acceptance waits while over half of the latest 32 probe replies claim an unproven removal that covers the tip. With that alone, 1 of 3 runs still failed. So a claim also covers the entries of the next 5 s.

**Test.** `TestAcceptanceWaitsWhileARemovalIsSuspected`, `TestRemovalCoversAMessageThatThisNodeLoggedAfterTheOthers` and `TestRemovedTipIsNotAcceptedLate/SendersArePausedBeyondTheHistory`.

**Cost.** A tip that has been pending for most relays' whole retention can fail up to 5 s before they remove it.
