# Colluders delayed an accepted tip by withdrawing it in turns

An independent test of the core found it: 9 of 45 members delayed a tip by 39 s at 6 honest nodes. They stretched the request timeout to 5 s with slow replies. Each then
withdrew the tip once, and the next announced it before an honest link had its turn.

**Cause.** A message had one request at a time, and only each request had a timeout. [The earlier fix](repeated-withdrawal-blocks-tip.md) bars a peer that has failed, but colluders have many.

**Fix.** From 5 s after a message's first request, one more outbound neighbor is asked every 0.6 s, whatever the other links do. One honest holder among the 8 therefore supplies it within about 10 s.

**Test.** `TestSuccessiveWithdrawalsDelayAMessageOnlyOnce`.

**Cost.** Such a message can be downloaded up to 8 more times. Only idle links are asked, so a full downlink gets no duplicates.
