# In a quiet network, a crash could end channels without a cause

An independent review of the outbox found it by reading, and `TestEntryJustBeforeAWriteEndsNoChannelOnceItIsRemoved` confirmed it.

**Cause.** A write between two ticks stored the earlier tick's time, but counted as covering the whole log, so no further write followed. Once retention had removed
the entry in between, the next start took it for unsearched.

**Fix.** The log's end is taken together with that time. It costs nothing.
