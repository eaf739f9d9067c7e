package main

import (
	"log"
	"os"
	"path/filepath"

	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/host/config"
)

// withhold_roster signs the next roster with the test network's operator key, offers it once on each scripted link, and never supplies it.
func init() {
	commands["withhold_roster"] = func(member *mockMember, _ []int) {
		operator, err := config.ReadOperatorKey(filepath.Join(os.Args[1], "..", "..", "..", "operator.key"))
		if err != nil {
			log.Fatal(err)
		}
		header := member.config.Roster.Header
		header.Serial++
		var members []roster.Member
		for index := range roster.Index(member.config.Roster.MemberCount()) {
			members = append(members, member.config.Roster.Member(index))
		}
		next, err := roster.Sign(operator, header, members)
		if err != nil {
			log.Fatal(err)
		}
		hasOffer := map[*scriptedLink]bool{}
		member.tickHooks["withhold_roster"] = func() {
			for _, link := range member.links {
				if !hasOffer[link] {
					hasOffer[link] = true
					link.sendFrame(&wire.Frame{RosterOffer: &wire.RosterOffer{Serial: next.Serial, Certificate: next.Certificate().Bytes()}})
				}
			}
		}
	}
}
