# A late acceptance awaits a fresh checkpoint

**Open.** A review of [that rule](acceptance-after-the-history.md) found these cases by reading `isAcceptanceDue`. None has been reproduced, and none has a test.

- If a desk's heads always arrive over 6 to 8 s after their time, its tips stay pending while that lasts. They fail if it outlasts the history.
- The wait ends when a fresh head arrives, without a fixed delay. So neighbors can probably time the acceptance of a sender that has paused, without a charge to its channel.
- If the chain's time is ahead, an old head counts as fresh, and a returning sender can accept against an outdated floor.

The checker's invariant 8 excuses every failure below the floor, also that of a sender that was always present.
