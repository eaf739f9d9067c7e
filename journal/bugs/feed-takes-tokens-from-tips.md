# A pending feed took the tokens of anonymous tips

An independent test of the sender saw 10 of 10 one-shot tips refused for lack of a token at a desk with a pending feed, and none elsewhere.

**Cause.** While tokens were required, public broadcasts went through trees with tokens, and counted against the stock.

**Fix.** They wait until no token is required. The test is `TestFeedTakesNoTokenAndResumesAfterAFlood`.

**Cost.** A feed's pending broadcasts pause for the whole flood, as its submissions already did.
