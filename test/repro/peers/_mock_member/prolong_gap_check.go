package main

import (
	"time"

	"treecast/internal/core/node"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/wire"
)

// Both commands act on the links that honest relays have dialed, which the product's core serves.
//
//	claim_and_close IS_CLAIMING  closes each link 500 ms after its first Range. Unless IS_CLAIMING is 0,
//	                             that Range claims that the log lacks everything until now.
//	extend_listings              answers each request for removed keys with a full page of zero keys.
func init() {
	commands["claim_and_close"] = func(member *mockMember, arguments []int) {
		openedAt := map[wire.LinkID]clock.Local{}
		member.actionsHook = func(actions *node.Actions) {
			for _, sent := range actions.Frames {
				if sent.Frame.Range != nil && openedAt[sent.Link] == 0 {
					if openedAt[sent.Link] = member.now; arguments[0] != 0 {
						sent.Frame.Range.MissedUntil = clock.Network(member.now)
					}
				}
			}
			for id, at := range openedAt {
				if member.now.Sub(at) >= 500*time.Millisecond {
					delete(openedAt, id)
					actions.Closes = append(actions.Closes, id)
					member.Core.HandleLinkDown(member.now, id)
				}
			}
		}
	}
	commands["extend_listings"] = func(member *mockMember, _ []int) {
		member.actionsHook = func(actions *node.Actions) {
			for _, sent := range actions.Frames {
				if page := sent.Frame.Listing; page != nil && page.Removal != nil {
					page.Keys, page.Removal = make([]message.Key, wire.MaxListingCount), &wire.RemovalReport{}
				}
				if sent.Frame.Range != nil {
					sent.Frame.Range.MissedUntil = clock.Network(member.now)
				}
			}
		}
	}
}
