# The correction of a public tip left with its desk's anonymous tips, and named their sender

**Found by** an independent test of the core, on real processes. After an outage, 8 of 8 anonymous tips arrived within 2 s of their desk's correction, and the nearest correction named 7 senders.

**Cause.** All of a desk's held or deferred broadcasts had one random time, except for signed questions. But every reader knows whose amendment belongs to a public tip, and an asker knows whose answer it gets.

**Fix.** Every reply and amendment has its own draw. The core needs no knowledge of the tip's kind for that, which a desk without the tip would lack.
An amendment shares the draw of its author's pending anonymous tip or amendment, so that a deferred tip is not published hours before its retraction.

**Tests.** `TestAmendmentOrAnswerDoesNotLeaveWithAnotherTip` and `TestRetractionLeavesWithItsDeferredTip`.

**Cost.** If several answers to one asker wait together, the first comes sooner after the return than a single one would. Nobody else can tell that those replies share a desk.

**A second outage separated a deferred tip from its retraction.** Another independent test found that, with a pause of 5 s. The tip kept its running deferral, and the retraction, which had none of its own, got a new one.
A successor or an amendment now takes the running deferral that it awaits. The test is `TestSecondOutageDoesNotSeparateADeferredTipFromWhatAwaitsIt`.
