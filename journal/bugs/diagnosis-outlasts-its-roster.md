# `revoke` blamed a firewall just after new relays had taken over

**Found.** `TestRevokedMajorityAcceptsNothingWhileTheServiceIsDown` failed in 3 of 30 runs, both at fcd22ce9 and later.

**Cause.** A diagnosis lasted until the next check, for up to 6 s. One that the stopped relays had caused came back when a new roster briefly lacked a proven majority, and `revoke` took it for a lasting outage. The revocation had taken effect.

**Fix.** A diagnosis applies only under the roster whose relays it has checked. The test then passed 60 of 60 runs.

**Test.** `TestCauseAppliesOnlyToTheRosterThatWasChecked`.

**Cost.** A node that is really cut off names no cause for some seconds after a roster takes effect.
