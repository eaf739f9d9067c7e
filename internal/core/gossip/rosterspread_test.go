package gossip

import (
	"testing"

	"treecast/internal/format/wire"
)

func TestNeighborRosterSerialIgnoresAMinorityAndInboundLinks(t *testing.T) {
	var gossip Gossip
	for index, serial := range []uint64{9, 2, 0, 2, 2, 9, 9, 9, 9} {
		gossip.links = append(gossip.links, &link{isOutbound: index < 5, status: wire.Status{RosterSerial: serial}})
	}
	if serial, holderCount := gossip.GetNeighborRosterSerial(); serial != 2 || holderCount != 4 {
		t.Errorf("the serial is %d, with %d holders; expected 2, with 4", serial, holderCount)
	}
}
