# `recover` published the backup's shorter history

**Found by** an independent test of the operator's tools, on real processes.

**Symptom.** The operator raised `history_mib` after a backup, and later restored it. A desk that was offline lacked about half of 500 accepted tips for good.

**Cause.** `recover` adopted a roster's members but not its parameters, and published a roster before `set` could be repeated. The floor cannot move back.
Every other parameter was reset too, such as `max_channel_length`.

**Fix.** `recover` changes the fewest overrides that yield the roster's parameters, and prints them. A `set` between the restoration and `recover` has priority.
An undone roster may be a thief's, so only its longer history is kept. `set` also refuses a `history_s` above `message_lifetime_hours`, which nodes capped silently.

**Cost.** A roster does not show which values are defaults. If a release with other defaults has signed it, those become overrides.

**Tests.** `TestRecoveryKeepsTheNetworksParameters`, `TestRecoveryKeepsAParameterThatWasSetAfterTheRestoration`, `TestUndoKeepsOnlyALongerHistory` and `TestHistoryBeyondTheMessageLifetimeIsRefused`.
