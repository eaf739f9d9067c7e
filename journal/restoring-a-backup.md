# Restoring the operator's backup

## Problem

A restored registry believed that it was current. It noticed a restoration only through a newer roster, but cancelling an
invitation changes no roster, and a directory node with a replaced key gets none.

Two runs of the first release with seven real processes separated the two key rotations. After a rotation of the *signing*
key, `recover` and then `rotate-signing-key` did regain the network; the first guess, that this was the broken case, was
wrong. After a rotation of the *directory's* key, the service waited 30 s, signed its own roster 3 beside the network's
roster 4, and `recover` said that there was nothing to recover.

## Noticing a restoration

| Option | Result |
|---|---|
| `backup` cancels the invitations in its copy | Misses the backups that exist already |
| Compare the file's inode | Also fires when a state directory is moved to another disk |
| **A file with the revision beside the registry, which `backup` does not copy** | Also notices a copied `registry.db` alone, and bbolt's silent fallback to its older meta page |

The first release has no such file, but its live directories have `serve.lock` and its backups do not. The file costs two
syncs per transaction: an invitation, a join and a check-in took 11.4 ms together instead of 4.9, in one run each on a
shared machine (`-bench LargeNetwork -benchtime 3x`). A snapshot of the whole directory is still not noticed.

## Names

A roster has no names. A label per member would add to every download for an event that may never happen, and a desk that is
about to be revoked will not volunteer its name. So `revoke` reports its doubt, and the operator names the honest members
with `identify` and revokes the rest. A desk that had joined before the backup is named by its key.

## A directory node that members refuse

Members could push their roster to the join service, but that is a new periodic request from every relay, and desks that
joined later refuse the backup's retired certificate. Two manual copies of a file need no protocol: one from a member for
`recover --roster`, and one back. Before `recover`, a restored registry cannot know which serials are used, so a new signing
key takes the range numbered by the Unix time.

## Repeating an import

Secrets that are derived from a key in the registry would make the output repeatable, but a stolen backup would then hold
every open invitation, even after `rotate-signing-key`. A repeat instead adds another secret for the same single admission.

## Damage

Turning bbolt's panics and memory faults into errors was not enough. Of the 8,704 single-bit changes in the first 64 bytes of
each used page of a 128 KiB registry, 30 still hung for over 3 s or exhausted a 5 GB address space, through a damaged size or link.
bbolt's `Check` reads pages in a goroutine of its own, where a memory fault is fatal. With a walk of the pages before the
first use of a changed file, none does. A CRC-32 in each record finds changed content. It is the last JSON field, so the
format version stays 1, and the first release still reads the file.
