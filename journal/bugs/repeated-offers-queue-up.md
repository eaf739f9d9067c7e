# A reused token kept desks catching up, and filled their queues of offers

**Found by** the random schedule 90001210, in which a member reuses its tokens.

**Symptom.** Two of 76 nodes had every listed tip, but still reported an incomplete log after 20 minutes. The oldest queued offer of a link aged without bound.
A link's window of 4,096 offers starts at that one, so under load the link would also have stopped offering. No run has shown that.

**Cause.** The directories refuse a message whose token they know as spent, so it gets no verdict. The nodes that saw it before its rival keep it, and repeat its offer every 5 s.
A node that saw the rival first refuses each copy, and then asks only one link per two timeouts. Ten links repeated their offers faster than that, and each repeat was queued.

**Fix.** A repeated offer of a message that has failed replaces the link's queued one, so the age of that offer stays within the interval of the repeats.

**Not chosen.** Giving up on a message after a copy with a bad token would let one colluder hide an honest tip. Ignoring the repeats would miss a tip that its sender has sent again with a new token.

**What remains.** Such a message still circulates until its hour closes, because a node that drops it after 256 checkpoints fetches it again. Each refused copy gives an honest link a penalty.

**Tests.** `TestRepeatedOffersOfAFailingMessageDoNotQueueUp`, which fails under the mutation `repeated-offers`, and the schedule `reused-tokens-circulate`.
