package gossip

import (
	"bytes"
	"testing"
	"time"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/format/wire"
	"treecast/internal/testutil/rostertest"
)

func TestEveryPeerGetsTheNewestNoticesAndKeepsThem(t *testing.T) {
	n, operator := newNetwork(t), rostertest.NewNetwork(t, peerCount, nil).Operator
	signList := func(operator keys.OperatorPrivate, number uint64) *roster.NoticeList {
		list, err := roster.NewSigner(operator, operator.DeriveSigningKey(), 100).SignNoticeList(number, nil)
		if err != nil {
			t.Fatal(err)
		}
		return list
	}
	checkLists := func(expected *roster.NoticeList) {
		t.Helper()
		n.run(5 * time.Second)
		for index, checked := range n.peers {
			if list := checked.GetNoticeList(); list == nil || !bytes.Equal(list.Bytes(), expected.Bytes()) {
				t.Fatalf("peer %d has the list %v; expected number %d", index, list, expected.Number)
			}
		}
	}
	first, second := signList(operator, 1), signList(operator, 2)
	n.peers[0].AddNoticeList(first)
	checkLists(first)
	n.cutOff(n.peers[1])
	n.peers[0].AddNoticeList(second)
	n.run(time.Second)
	n.start(1)
	n.peers[1].AddNoticeList(first)
	checkLists(second)

	target := n.peers[2]
	id := n.openScriptedLink(target)
	target.HandleFrame(n.now, id, &wire.Frame{Notices: first.Bytes()})
	if target.HandleFrame(n.now, id, &wire.Frame{Notices: signList(keys.NewOperatorPrivate([keys.Size]byte{1}), 3).Bytes()}); target.findLink(id) != nil {
		t.Error("the link is still up after another operator's list")
	}
	checkLists(second)
}
