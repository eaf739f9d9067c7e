# A desk with the renewed version of a tip got a gap for the expired one

A review of renewal suspected it, and a script confirmed it.

**Cause.** The lookup of an announced key covered only its hour.

**Fix.** An expired key that would raise the end of a gap is searched in all hours, as comparisons already did.

**Test.** `TestExpiredVersionOfADeliveredMessageGivesNoGap` and `core/expired_version_gives_needless_gap`.

**Cost.** That search, until a link has announced one really missing tip of the hour.
