package main

import (
	"fmt"

	"treecast/internal/core/node"
)

// report_listings prints the first position of each listing page that the product's core serves.
// The core has no outbound links, so the command also reports it as caught up.
func init() {
	commands["report_listings"] = func(member *mockMember, _ []int) {
		member.actionsHook = func(actions *node.Actions) {
			for _, sent := range actions.Frames {
				if sent.Frame.Status != nil {
					sent.Frame.Status.IsCaughtUp = true
				}
				if page := sent.Frame.Listing; page != nil {
					fmt.Println("listing", sent.Link, page.First)
				}
			}
		}
	}
}
