# A leader whose disk hung paused acceptance for 6 s

A leader seals only after it has applied its previous seal, which needs its own disk. It kept sending heartbeats, so the followers deposed it only after 5 s without their reports.

It now transfers the leadership after 750 ms, if a follower reports that it has applied that seal. A plain timeout would depose every leader of a group whose disks are all slow.

In `TestLeaderWhoseDiskHangsPausesTheChainForUnderTwoSeconds` the pause fell from 5.7 s to 1.2 s. On 12 real nodes it was 1.1 s, once with a hanging and once with a full disk.
