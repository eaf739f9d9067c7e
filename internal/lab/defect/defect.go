// Package defect breaks honest nodes on purpose, to show that each check of
// package checker fails when it should. docs/adversary.md lists the defects.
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

var wrappers = map[string]Wrapper{
	"accept-early":    newReceiptEditor(acceptEarly),
	"never-accept":    newReceiptEditor(neverAccept),
	"misnumber":       newReceiptEditor(reverseSequence),
	"forget-pending":  func(core node.Core, _ node.Config) node.Core { return receiptForgetter{core} },
	"send-refused":    func(core node.Core, _ node.Config) node.Core { return refusedSender{core} },
	"swallow":         func(core node.Core, _ node.Config) node.Core { return submissionSwallower{core} },
	"refuse-valid":    func(core node.Core, _ node.Config) node.Core { return submissionRefuser{core} },
	"extra-copies":    func(core node.Core, _ node.Config) node.Core { return copySender{core} },
	"duplicate":       newLogWriter(duplicateMessage),
	"corrupt":         newLogWriter(corruptMessage),
	"reorder":         newLogWriter(deliverUnordered),
	"false-blocked":   newLogWriter(reportBlockedChannel),
	"deliver-late":    func(core node.Core, _ node.Config) node.Core { return &lateReceiver{Core: core} },
	"skip-catch-up":   func(core node.Core, _ node.Config) node.Core { return historySkipper{core} },
	"false-gap":       newLogWriter(reportTimeGap),
	"skip-positions":  newConfigEditor(func(config *node.Config) { config.Log = lossyLog{config.Log} }),
	"keep-pooled":     newConfigEditor(func(config *node.Config) { config.Log = phantomLog{config.Log} }),
	"forget-bar":      newConfigEditor(func(config *node.Config) { config.Log = barlessLog{config.Log} }),
	"repeat-returned": newRepeater,
	"fail-late":       func(core node.Core, _ node.Config) node.Core { return &lateFailer{Core: core} },
	"fail-listed":     newReceiptEditor(failInsteadOfAccepting),
	"accept-on-arrival": func(core node.Core, _ node.Config) node.Core {
		return &hastyAcceptor{Core: core, positions: map[message.ID]chain.Position{}}
	},
}

// directoryWrappers create the Wrapper of one run. These defects apply to all directories, because a quorum outvotes a single one.
var directoryWrappers = map[string]func() Wrapper{
	"fork-chain":    newCheckpointForger(changeTime),
	"list-twice":    newCheckpointForger(repeatListings),
	"sign-unsynced": func() Wrapper { return newConfigEditor(keepDatabaseInMemory) },
	"grow-database": func() Wrapper { return growDatabase },
	"skip-poll":     func() Wrapper { return func(core node.Core, _ node.Config) node.Core { return pollSkipper{core} } },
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
