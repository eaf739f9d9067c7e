# `--failed-bursts` did nothing to channels among 1,000 peers

An independent test of networks of 1,000 members found this. It has the causes, fixes and tests of
[failed bursts that spared channels](failed-bursts-spare-channels.md) and of
[the roster update that blinded the adversary](roster-update-blinds-adversary.md).
