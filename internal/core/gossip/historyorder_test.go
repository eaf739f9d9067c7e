package gossip

import (
	"testing"
	"time"

	"treecast/internal/core/uplink"
	"treecast/internal/format/message"
)

func TestCatchUpEndsInTheOrderOfTheNeighborsLogs(t *testing.T) {
	const historyCount, pageSize = 600, 50
	n := newNetwork(t)
	returned := n.peers[0]
	n.cutOff(returned)
	var history []*message.Message
	for range historyCount {
		history = append(history, n.signChain(1)...)
		n.release(n.peers[1], history[len(history)-1])
		n.run(time.Second)
	}
	for index, server := range n.peers[1:] {
		server.Uplink = uplink.NewBudget(0.02 * float64(1+index*index))
	}
	n.start(0)
	n.run(time.Minute)
	if count := returned.countLogged(history); count != historyCount {
		t.Fatalf("the log has %d of %d messages", count, historyCount)
	}
	for position := returned.log.End() - pageSize; position < returned.log.End(); position++ {
		if returned.log.GetMessage(position) != history[position] {
			t.Fatalf("position %d has another message than at the neighbors", position)
		}
	}
}
