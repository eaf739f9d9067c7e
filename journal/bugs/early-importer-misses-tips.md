# Desks missed tips if the operator's node upgraded long before most relays

The [import](../checkpoint-storage-and-import.md) has only what the operator's node logged. If most relays went on accepting tips with the old release, their desks
pooled those after the import, but only among their last 32,768 entries. That many at once could also start token mode, which dropped them. Desks that had upgraded early then lacked the rest, without a gap.

**Invariant.** Each unexpired entry of an earlier release is either listed or offered. A desk now stores the ranges of its log for which that holds, and keeps the rest from retention.
It pools the oldest of those each second, at 1/16 of the network's rate, and again if token mode has dropped them. This replaced the 32,768 early keys.

A critical roster field would stop the old release, but the new one cannot send it a roster: their wire versions differ. Importing the newest log instead would let a liar become the importer.

A desk that has a gap over listed positions offers nothing, because it cannot tell which entries are listed.

In a network that always needs tokens, the appointment voids those of the entries, so the desks offered none, and the tips stayed lost. They now spend their own tokens on them. The members take turns of a second,
with up to 16 entries each, and a desk that has an unlisted entry forwards it once another has given it a token. All desks at once would spend a token each on the same entry. An exemption from tokens would serve a flooder too.
Tokens may not suffice before the entries expire, so every upgraded desk there still records a gap, from its last complete moment until most relays follow the chain. That gap may cover nothing.

Tests: the fault test `OperatorUpgradesFirstUnderPermanentTokens`, `TestUpgradedDeskSpendsItsTokensOnWhatTheImportLacks`, `TestUpgradeUnderPermanentTokensGivesAGapOnceMostRelaysFollowTheChain`, and `TestUpgradedDeskPoolsEveryEntryThatTheImportLacks`, with 40,000 entries, token mode and a crash.

**Open.** An entry whose hour closes before a token is free for it stays lost, with that gap. `TestUpgradedDeskWithoutTokensOffersWhatTheImportLacksBeforeItExpires` is expected to fail.
