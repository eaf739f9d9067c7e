package observation

import "treecast/internal/format/roster"

// Disclosure is knowledge that colluders are given, to bound what better estimators could learn. It relates no message to a peer.
type Disclosure struct {
	// TreeRounds holds, by Message.ID, the rounds of a message's trees, without the copies of its windows.
	TreeRounds map[string][]uint64
	// FirstHops holds, by round and honest sender, the first hop of its tree. Its other cells are probes.
	FirstHops map[uint64]map[roster.Index]roster.Index
}
