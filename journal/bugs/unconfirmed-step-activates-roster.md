# An unconfirmed step of the wall clock activated a roster early

An independent test of the store suspected it from reading. In `TestUnconfirmedStepActivatesNoRosterEarly`, a third of the replies confirm a wrong step, and the roster came into force 29 minutes early.
It has not run on real processes.

**Cause.** From 5 s after its start, a node activated rosters by its estimate even while that was not synchronized. An activation erases the earlier onion key, and cannot be undone.

**Fix.** A node that has been synchronized counts from the last synchronized time until it is again.

**Cost.** A machine that was frozen activates a pending roster only once it is synchronized, or has run for the rest of the delay.
