# A sender that had skipped its own broadcast sent it until it expired

A random fault schedule, with liars and lost logs, made a sender record a channel gap for its own pending broadcast. Its inbox then rejected every copy that came back.

**Fix.** A channel gap counts like a time gap: the broadcast gets its last bursts and fails. The test is `TestBroadcastThatTheInboxHasSkippedFails`. The fix costs nothing.
