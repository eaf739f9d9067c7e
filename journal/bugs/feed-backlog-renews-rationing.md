# One burst of honest feeds started the rationing again and again

**Found by** an independent stress test.

**Symptom.** Eight feeds stored 250 tips each. The rationing started four times in 200 s, and doubled each time.

**Cause.** At the end of a pause, every stored tip was released at once. Only new submissions were limited, to 20 a second per node whatever the capacity.

**Fix.** Stored tips take the limiter's credit before new submissions do. Its rate starts at no more than a sixteenth of the threshold. The same burst now causes one rationing, and is accepted within 137 s, of which the threshold needs 112.

**Test.** `TestStoredFeedTipsLeaveAtTheLimitedRate`.

**Cost.** A feed answers busy until its backlog has left. Many more than 16 busy feeds can still cause further pauses, each of which halves their rates.
