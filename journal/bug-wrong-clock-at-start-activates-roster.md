# A fast clock at a start activated a pending roster early

An independent attempt to break [the fix for unconfirmed steps](bug-unconfirmed-step-activates-roster.md) found it. A relay whose network came up 7 s late erased its onion key, and was busy for 150 s.

**Cause.** Without network time, the host's clock decided after 5 s, in case the older roster's relays are gone.

**Fix.** It decides only if the rosters differ in over a tenth of their relays. The stored progress could not serve as a lower bound instead, because it can be days old.

**Tests.** `TestLocalClockActivatesOnlyARosterWithOtherRelays` and `core/wrong_clock_at_start_activates_roster`.

**Limit.** With such an update, a node that gets no reply cannot tell a wrong clock from absent relays. It then recovers by its restart, as before.
