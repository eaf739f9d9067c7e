# A neighbor's wrong clock dated a desk's log in the future

An independent test of the core found it: a later restart of a second ended the desk's channel.

**Cause.** An entry was appended with a minority's time, and append times never decrease.

**Fix.** Without a majority, an append time is at most the later of the node's own clock and the last proven time plus the time since.

**Test.** `TestTimeOfAMinorityDatesNoEntry`.
