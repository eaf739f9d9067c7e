# After one burst, a load of 80% stayed rationed

Found by an independent test of overload.

For 16 minutes after a flood, the limiter tolerated only one round at the threshold rate. The variance of an honest load exceeded that, which renewed the 16 minutes; 81% of submissions were refused.

The low tolerance now lasts only for the 10 s after strict mode, in which senders still attach tokens. A flooder that waits that long gets 3 s of messages in, instead of one round, per doubled timeout.

Test: `TestLoadBelowTheThresholdIsNoFloodAfterABurst`.
