// Package defect breaks honest nodes on purpose, to show that each check of
// package checker fails when it should. The table expectations in defect_test.go has
// the fault that each defect needs, and the violations that it must cause.
//
// Only treecast-lab may import this package.
package defect

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"treecast/internal/core/node"
	"treecast/internal/format/chain"
	"treecast/internal/format/message"
)

// memberInterval makes every fourth member defective. The others carry the network.
const memberInterval = 4

// Wrapper returns the core to drive in place of core.
type Wrapper func(core node.Core, config node.Config) node.Core

// wrappers has the defects of ordinary nodes.
var wrappers = map[string]Wrapper{
	// Accepts a broadcast once it has stored it.
	"accept-early": newReceiptEditor(acceptEarly),
	// Reports every broadcast as pending.
	"never-accept": newReceiptEditor(neverAccept),
	// Reports wrong sequences.
	"misnumber": newReceiptEditor(reverseSequence),
	// Forgets its pending broadcasts at a restart.
	"forget-pending": func(core node.Core, _ node.Config) node.Core { return receiptForgetter{core} },
	// Answers busy, and sends the broadcast.
	"send-refused": func(core node.Core, _ node.Config) node.Core { return refusedSender{core} },
	// Neither stores nor refuses a submission.
	"swallow": func(core node.Core, _ node.Config) node.Core { return submissionSwallower{core} },
	// Refuses with another error than busy.
	"refuse-valid": func(core node.Core, _ node.Config) node.Core { return submissionRefuser{core} },
	// Uploads each cell twice.
	"extra-copies": func(core node.Core, _ node.Config) node.Core { return copySender{core} },
	// Logs messages twice.
	"duplicate": newLogWriter(duplicateMessage),
	// Logs a changed payload.
	"corrupt": newLogWriter(corruptMessage),
	// Does not wait for a predecessor.
	"reorder": newLogWriter(deliverUnordered),
	// Logs gaps for healthy channels.
	"false-blocked": newLogWriter(reportBlockedChannel),
	// Ignores its neighbors for a minute.
	"deliver-late": func(core node.Core, _ node.Config) node.Core { return &lateReceiver{Core: core} },
	// Ignores older checkpoints.
	"skip-catch-up": func(core node.Core, _ node.Config) node.Core { return historySkipper{core} },
	// Logs gaps above the floor.
	"false-gap": newLogWriter(reportTimeGap),
	// Drops messages that it counts as delivered.
	"skip-positions": newConfigEditor(func(config *node.Config) { config.Log = lossyLog{config.Log} }),
	// Pools a message that can get no verdict.
	"keep-pooled": newConfigEditor(func(config *node.Config) { config.Log = phantomLog{config.Log} }),
	// Forgets the bar of its gaps at a restart.
	"forget-bar": newConfigEditor(func(config *node.Config) { config.Log = barlessLog{config.Log} }),
	// Sends more trees until a returned broadcast is accepted.
	"repeat-returned": newRepeater,
	// Fails a listed broadcast once the floor has passed it.
	"fail-late": func(core node.Core, _ node.Config) node.Core { return &lateFailer{Core: core} },
	// Fails a broadcast that it should accept.
	"fail-listed": newReceiptEditor(failInsteadOfAccepting),
	// Accepts as soon as the replicating checkpoint arrives.
	"accept-on-arrival": func(core node.Core, _ node.Config) node.Core {
		return &hastyAcceptor{Core: core, positions: map[message.ID]chain.Position{}}
	},
}

// directoryWrappers create the Wrapper of one run. These defects apply to all directories, because a quorum outvotes a single one.
var directoryWrappers = map[string]func() Wrapper{
	// They sign a second checkpoint for a height.
	"fork-chain": newCheckpointForger(changeTime),
	// They list messages again.
	"list-twice": newCheckpointForger(repeatListings),
	// They keep their database in memory.
	"sign-unsynced": func() Wrapper { return newConfigEditor(keepDatabaseInMemory) },
	// They store 1 GiB and never delete it.
	"grow-database": func() Wrapper { return growDatabase },
	// They take any answer to the poll for a confirmation.
	"skip-poll": func() Wrapper { return func(core node.Core, _ node.Config) node.Core { return pollSkipper{core} } },
}

// ListNames returns the names of all defects in alphabetical order.
func ListNames() []string {
	return slices.Sorted(slices.Values(slices.AppendSeq(slices.Collect(maps.Keys(wrappers)), maps.Keys(directoryWrappers))))
}

// New returns a Wrapper that gives the named defect to every fourth member, or to all directories.
func New(name string) (Wrapper, error) {
	wrap, isKnown := wrappers[name]
	isDefective := func(config node.Config) bool { return config.Self%memberInterval == memberInterval-1 }
	if newWrapper, isForDirectories := directoryWrappers[name]; isForDirectories {
		wrap, isDefective = newWrapper(), func(config node.Config) bool { return config.DirectoryStorage.GetKey() != nil }
	} else if !isKnown {
		return nil, fmt.Errorf("defect is %q; it must be one of %s", name, strings.Join(ListNames(), ", "))
	}
	return func(core node.Core, config node.Config) node.Core {
		if !isDefective(config) {
			return core
		}
		return wrap(core, config)
	}, nil
}
