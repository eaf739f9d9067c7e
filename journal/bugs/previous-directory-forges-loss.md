# The only directory of the previous epoch can forge a loss

**Open.** A report of a loss needs a quorum of the epoch that it belongs to, and the keys of the previous epoch never retire. A network usually starts with one directory, and its second epoch has four.
That one directory can therefore sign a head with invented replicated positions at any later time, and every node records a time gap.

By reading, a report that is dated in the future also outranks all true ones, and makes every tip fail that has used up its repeats.

Expected failure: `TestOnlyDirectoryOfThePreviousEpochCannotForgeALoss`.
