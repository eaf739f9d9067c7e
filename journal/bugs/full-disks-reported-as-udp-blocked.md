# A desk blamed its firewall for the relays' full disks

Found by an independent check of recorded histories.

A relay that cannot store answers TCP checks but no probes, which is also the evidence for `udp_blocked`.

Its answer to a check now says so, with a value that older nodes read as "listed". Such relays are no witnesses of a firewall, and if they are most of the sample the cause is `relay_storage_failed`.
Liars can make that claim only to a node whose probes mostly go unanswered.

Test: `TestEachCauseIsNamedWhateverOneRelayClaims`.
