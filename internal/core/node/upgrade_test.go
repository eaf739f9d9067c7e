package node

import (
	"math"
	"slices"
	"testing"
	"time"

	"treecast/internal/core/gossip"
	"treecast/internal/format/clock"
	"treecast/internal/format/extension"
	"treecast/internal/format/onion"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/rostertest"
)

func TestOnlyTheOperatorsOfferOfACriticalFieldRequiresAnUpgrade(t *testing.T) {
	network, now := rostertest.NewNetwork(t, 4, nil), clock.Local(500_000*time.Hour)
	header := network.Roster.Header
	header.Serial, header.UnknownFields = 2, []extension.Field{{Tag: math.MaxUint16}}
	var members []roster.Member
	for index := range roster.Index(network.Roster.MemberCount()) {
		members = append(members, network.Roster.Member(index))
	}
	signer := roster.NewSigner(network.Operator, network.Operator.DeriveSigningKey(), math.MaxUint64)
	for _, isForged := range []bool{false, true} {
		_, certificate, err := signer.Encode(header, members)
		if err != nil {
			t.Fatal(err)
		}
		if isForged {
			certificate[len(certificate)-1] ^= 1
		}
		cipher := onion.NewHeaderCipher(network.Roster, network.Keys[0].Onion)
		config := Config{Roster: network.Roster, HeaderCipher: cipher, Log: memorylog.New(0), UploadMbitPerSecond: 20}
		node := New(config, now)
		node.gossip.Tick(node.now, gossip.Environment{CanLink: true})
		node.HandleLinkUp(now, 1, 1, false)
		offer := &wire.RosterOffer{Serial: header.Serial, Certificate: certificate}
		node.gossip.HandleFrame(node.now, 1, &wire.Frame{Hello: &wire.Hello{}, RosterOffer: offer})
		warnings, isClosed := node.GetStatus(now).Warnings, len(node.TakeActions().Closes) > 0
		hasWarning := slices.ContainsFunc(warnings, func(warning Warning) bool { return warning.Code == "upgrade_required" })
		if hasWarning == isForged || isClosed != isForged {
			t.Errorf("isForged is %t, isClosed is %t, and the warnings are %v", isForged, isClosed, warnings)
		}
	}
}
