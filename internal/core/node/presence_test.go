package node

import (
	"strings"
	"testing"

	"treecast/internal/core/availability"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/rostertest"
)

func TestWarningSaysWhyTooFewRelaysRemain(t *testing.T) {
	for _, test := range []struct {
		standbyCount, offlineCount int
		expected                   string
	}{{0, 240, ""}, {300, 0, ""}, {300, 280, "40% of the relays are offline"}, {550, 0, "550 more are on standby"}} {
		network := rostertest.NewNetwork(t, 1000, func(parameters *roster.Parameters, members []roster.Member) {
			*parameters, _ = roster.NewParameters(1000, 1000-test.standbyCount, func(*roster.Parameters) error { return nil })
			for index := 1000 - test.standbyCount; index < 1000; index++ {
				members[index].IsRelay, members[index].IsStandby = false, true
			}
		})
		findings := availability.Findings{OfflinePercent: uint8(100 * test.offlineCount / network.Roster.RelayCount())}
		for relay := range roster.Index(test.offlineCount) {
			findings.Absent = append(findings.Absent, relay)
		}
		message := describeRelayShortage(network.Roster, availability.SignBitmap(network.Roster, network.Keys[0].Identity, findings))
		if !strings.Contains(message, test.expected) || (message == "") != (test.expected == "") {
			t.Errorf("%+v: the warning is %q", test, message)
		}
	}
}
