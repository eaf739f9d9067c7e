# A position of an abandoned branch hid a channel gap

Found by the random fault schedule 33200389. A desk returned from the losing branch of a fork after the floor had passed the fork. Its positions there stayed done, although the winning branch had other tips at them.
It logged a time gap, but delivered the successors of those tips without a channel gap.

**Fix.** A done position below the floor does not prove that the log has the predecessor. The desk looks it up, unless it has forgotten the keys of its hour.

Test: `TestSuccessorFollowsAChannelGapIfAnotherBranchHasTakenAPositionBelowTheFloor`.
