# A repeated post turned a retracted item back into a live tip

**Found.** By an independent test of the clients, on real processes.

**Symptom.** One desk could not reach a webhook, and a second desk took over and posted a tip's retraction. The first desk then got through with the tip, which replaced the canceled ninjs item. Its own post of the retraction was discarded by its key.

**Cause.** `forward` posted an entry with the status that it had when the node wrote it to the stream, however long ago that was.

**Fix.** Before each attempt to post a tip or a correction with an author key, it reads the present status from the node, and waits for one that is down. A node that was rolled back beyond the entry can only add a retraction.
At first that held for any node without the entry, and a second test showed a lost correction after retention.

**What no forwarder can prevent.** The first desk may not have the retraction yet when it posts. Nothing tells it what the webhook has, so the manual asks a webhook with several desks to treat `canceled` as final.

**Test.** `TestRepeatedPostHasThePresentStatus`.

**Cost.** One local request for each such attempt.
