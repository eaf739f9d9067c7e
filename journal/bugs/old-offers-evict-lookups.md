# Offers of old tips displaced a node's own lookups

**Found by** reading gossip, in an independent test.

**Symptom.** A neighbor that offers tips whose keys are on disk causes one read each. Those reads filled the queue of all lookups, and evicted results before the inbox had collected them. A position that needs such a lookup could wait for as long as the offers lasted.

**Fix.** The lookups of offers have their own queue and cache. The disk has at most one such read in progress, and the core's share of waiting was already bounded. An offer without an answer is downloaded, within the limit of the intake.

**Test.** `TestOffersOfOldMessagesEvictNoOtherLookup`.

**Cost.** A goroutine and up to 2,048 cached results. A repeat that the node takes is looked up twice.

**A related suspicion was wrong.** The transport verifies bodies before the core has seen that they are unrequested. But the core then closes the link, so a link costs at most one read of 256 KiB, and a member gets a new link only every 2 s.
