# A fast clock at a start activated a pending roster early

An independent attempt to break [the fix for unconfirmed steps](unconfirmed-step-activates-roster.md) found it. A relay whose network came up 7 s late erased its onion key, and was busy for 150 s.

**Cause.** Without network time, the host's clock decided after 5 s, in case the older roster's relays are gone.

**Failed attempt.** Letting it decide only if the rosters' relays differ. A node without peers then never activated an update, which a test of the daemon showed.

**Fix.** Such an activation stays unconfirmed until network time agrees. Meanwhile no onion key is erased, and if network time disagrees, the node restarts from the older roster at once.

**Tests.** `TestActivationByTheLocalClockIsConfirmedOrUndonePromptly` and `TestWrongClockMovesNoActivation/FastClockAndANewOnionKey`.

**Cost.** A relay that starts without a network keeps its old onion key until it has one.
