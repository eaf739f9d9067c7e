# Open: desks can miss tips if the operator's node upgrades long before most relays

**Cause.** The [import](../checkpoint-storage-and-import.md) has only what the operator's node logged. If most relays go on accepting tips with the old release, their desks
pool those after the import, but only among their last 32,768 entries. That many at once can also start token mode, which drops them. Desks that upgraded early then lack the rest, without a gap.

**Prevention.** The upgrade steps put the operator's host after the majority of the relays, and ask desks not to send meanwhile.

**Test.** `TestUpgradedDeskPoolsEveryEntryThatTheImportLacks` is expected to fail.
