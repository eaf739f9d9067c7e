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
By reading, a network without permanent tokens loses entries too if their hours close before they are offered, and has no gap. That takes a day's delay, or hours of it at far over 1/16 of the network's rate.

| Attempt | Result |
|---|---|
| Pool tips without a token if their hour may precede the end of the import | Built. That test then passed, but a desk also delivered and pooled all of 1,000 new tips without a token. A flooder chooses its hour, and such hours stay open for over a day. Later entries would need an even wider exemption |
| Take only the entries that a node's own earlier log has | Not built. The desks that lack an entry are those that need it, and the directories are usually among them |
| Take the earlier release's tokens | Not built. A roster has one token key, so this needs a new format |

A desk that lacks an entry sees nothing that separates it from a flooder's tip, because the earlier release left no signed record of its acceptance. So any rule that admits it without a token admits a flood,
and an entry that waits for a token can expire. Upgrading the operator's host last, as the changelog says, avoids the loss.
