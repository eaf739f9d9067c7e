# The operator's notices, and names under public feeds

In a study of d30afc45, the operator could not address the desks, although a wire upgrade needs an agreed time. Any desk could
write "from the operator" in a tip, and even a public feed showed only a hexadecimal tag. The options were compared by reasoning, and only the chosen ones were built.

## Notices

| Design | Result |
|---|---|
| A tip with the operator's signature, like a canary | Searches and `forward` would be free. But a desk that joins later never gets it, so the service would have to repeat it, and every desk would have to scan its log, hide the repeats and store the current ones. A flood or a download budget would hold it back, and it would appear among the tips that imitate it. |
| A field of the roster | All fields share 1,024 bytes, which the revocations and tree rates need. A roster also needs a quorum of directories, whose loss is what a notice would announce. |
| **One signed list of all current notices, flooded like the address list** | Each new link carries it, so an absence and a join need no further rule. A withdrawal is a newer list. It needs neither directories nor tokens. |

The price is that a notice is no entry of the log: it has no cursor, no query finds it, and `forward` polls for it. No exclusion can hide one either.
Once the operator has posted a notice, each new link carries 184 bytes in each direction, and up to 4,296 with four notices of 1,000 bytes.

Lists are ordered by their signing key's last serial and then by time, so a new key outranks whatever a thief has numbered. A restored backup
forgets its notices, because a new key would otherwise revive withdrawn ones.

An independent review found that a thief's notice outlasted the new key in three ways. An operator without notices signed no list, so desks showed it until
the next roster. `forward` posted no withdrawal if its ID exceeded the new list's number. And once a user had collapsed it, the inbox collapsed every notice with a lower ID.
A new key now always signs a list, and neither reader compares the IDs of two keys.

The first end-to-end run found that a node which stopped within 5 s of a new list had not stored it. It now also stores the list when it stops.

## Names

The operator already certified names for signed questions. A *byline* carries that certificate, the desk's signature of the channel's key, and that key's signature of the message.

- **The channel's key signs a message ID, not the text.** A channel's first message has no signature, so a member could copy its payload under another
  hour or nonce, and republish "the dam has burst" a year later under the desk's name. The node therefore builds the message twice, first without that signature.
- **Every tip has the whole byline,** 208 bytes and the name. A name only in a feed's first tip would need a table of feeds, and be lost with that tip.
- **The name is checked at each read, against the roster in force.** Storing a verdict at delivery would keep a thief's tips under the name after the revocation.
  So a feed's old tips also lose their name with a routine new key.
- **There is no command to rename a desk.** A certificate ends only with a key, so the old name would stay valid. A revocation and a new invitation rename it.
- **A signed tip takes no secret or keyring,** which would list the name beside anonymous tips. The inbox cannot send one, so no click names a sender.

`invite`, and `rotate` for a revoked desk, refuse a name with the skeleton (Unicode TS 39) of another desk's. The library's table is of Unicode 13, and costs every process 0.3 ms and 218 kB of heap at its start.
Names that earlier releases have stored are not checked, and `desk:` tells them apart, because it ignores only letter case.
