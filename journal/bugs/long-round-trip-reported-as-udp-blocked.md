# A round trip over 1 s was reported as a firewall

Found by an independent test of overload.

The prober ignores a reply after 1 s, and the diagnosis took that for silence.

A diagnosis now sends its own datagrams to the checked relays and waits 3 s. Two answers rule out `udp_blocked`, and slow ones give `round_trip_too_long`. Such a desk still cannot work, and one with a
round trip over 3 s still gets `udp_blocked`. Every diagnosis takes 1 s longer.

Test: `TestEachCauseIsNamedWhateverOneRelayClaims`.
