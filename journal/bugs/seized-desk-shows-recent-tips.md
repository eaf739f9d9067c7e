# Open: a desk that stops within 2 minutes of an acceptance can show that it has sent

Found by reviews of [the erasure](../../docs/threat-model.md#a-seized-desk). A node that keeps running erases these traces, unless its file system cannot overwrite a full disk.

**An acceptance that no client has seen keeps its ID.** The API answers a request for that ID after a restart, because the client would otherwise send the tip again. Every ID is public, so whatever lets the node answer lets the holder of its disk ask too.
Encryption helps only if the client has a secret, and it is used for the idempotency key.
The only way out is to answer alike for other desks' tips. Every outbox would then hold the IDs of the whole network's last 2 minutes, which is 24,000 at the peak, and no receipt could have its `remaining`. That changes the file and the API.

**Over 128 acceptances in 2 minutes make the file larger.** Their sealed receipts answer repeats, and are padded to a multiple of 128. A feed can have 2,400, so hiding any number would make every node write 280 kB a second.
A desk that has run for under 2 minutes has a multiple too.

A multiple of 2,560 was built and not kept. The second expected failure below then passed, but an idle desk's file grew from 14,983 to 297,095 bytes. Every node writes it once a second, so that is 26 GB a day.
Padding only the last write was rejected on paper. It misses a desk whose power is cut, and the next process cannot tell padding from receipts, so it writes that much for 2 minutes.

**A node that cannot start erases nothing.** That includes one which only waits for its new key, because it has not opened its outbox.

**ZFS and APFS never overwrite in place,** so no reserve guarantees a write on a full disk. No test runs on them.

Expected failures: `TestStopBeforeAClientHasSeenTheAcceptanceLeavesNoID` and `TestStopJustAfterABurstLeavesAsManySealedReceiptsAsAtAnIdleDesk`.
