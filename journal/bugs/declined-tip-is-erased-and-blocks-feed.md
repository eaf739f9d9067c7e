# A tip that the neighbors had only declined was erased

An independent test of the core lost a feed's third tip everywhere, and every later one was stuck behind it.

**Cause.** A decline is an acknowledgement, so the tip counted as spread. When retention then removed it, it failed by the rule for spread messages,
which sent no last bursts and erased the message.

**Fix.** A message that may only have been declined gets its four last bursts. Every failed message is kept while its channel can have a successor,
until it expires, and is erased as soon as it cannot. The test also showed that the 20 minutes of doubt counted from time 0 if a message was in doubt at
its first decision, which failed it at once.

**Tests.** `TestDeclinedBroadcastGetsItsLastBurstsAndIsKeptForASuccessor` and `TestFailedMessageIsErasedOnceItsChannelHasEnded`.

**Cost.** More failed messages stay on the disk, beside the channel key that proves their sender anyway.
