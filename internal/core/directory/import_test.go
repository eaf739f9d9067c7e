package directory_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"treecast/internal/core/inbox"
	"treecast/internal/format/chain"
	"treecast/internal/format/clock"
	"treecast/internal/format/message"
	"treecast/internal/format/roster"
	"treecast/internal/lab/memorylog"
	"treecast/internal/testutil/messagetest"
)

const upgradeTime = clock.Network(startTime)

// migrateLog appends tips to a host's log, as an earlier release that stopped at stoppedAt.
func (c *cluster) migrateLog(h *host, stoppedAt clock.Network, gaps []inbox.Gap, tips ...*message.Message) {
	for _, tip := range tips {
		h.log.AppendMessage(tip, min(tip.Hour().Start(), stoppedAt.Add(-time.Minute)))
	}
	h.log.SetProgress(&inbox.Progress{LogEnd: h.log.End(), Migrated: inbox.Migrated{LogEnd: h.log.End(), CompleteUntil: stoppedAt, ChannelGaps: gaps}}, true)
	h.log.Sync()
	c.restartHost(h)
}

func (c *cluster) signOldTips(channel *messagetest.Channel, age time.Duration, payloads ...string) (tips []*message.Message) {
	for _, payload := range payloads {
		tip := channel.Sign(message.GetHour(upgradeTime.Add(-age)), payload)
		c.bodies[tip.Fingerprint()], tips = tip, append(tips, tip)
	}
	return tips
}

// describeNewEntries returns what a host has logged since its upgrade.
func describeNewEntries(h *host) string {
	var texts []string
	for position := h.log.StoredProgress().Migrated.LogEnd; position < h.log.End(); position++ {
		if gap, isGap := h.log.ReadGap(position); isGap {
			texts = append(texts, fmt.Sprint("gap", gap.Sequence))
		} else {
			texts = append(texts, string(h.log.GetMessage(position).Payload()))
		}
	}
	return strings.Join(texts, " ")
}

func TestImportDeliversEachEarlierMessageOnceAndInOrder(t *testing.T) {
	var replays []*message.Message
	c := newCluster(t, options{directoryCount: 4, hostCount: 6, fillLogs: func(c *cluster) {
		newChannel := func(name string) *messagetest.Channel { return messagetest.NewChannel(c.Roster.NetworkID(), name) }
		expired, cut := c.signOldTips(newChannel("x"), 30*time.Hour, "x1"), c.signOldTips(newChannel("c"), time.Hour, "c1", "c2")
		holed, lacking := c.signOldTips(newChannel("h"), time.Hour, "h1", "h2", "h3"), c.signOldTips(newChannel("l"), time.Hour, "l1")
		forking := newChannel("f")
		trunk := c.signOldTips(forking, time.Hour, "f1")
		copied := *forking
		first, second := c.signOldTips(forking, time.Hour, "f2"), c.signOldTips(&copied, time.Hour, "g2", "g3", "g4")
		imported := slices.Concat(expired, cut[1:], holed[:1], holed[2:], trunk, first, second)
		replays = slices.Concat(expired, cut, holed, second)
		gaps := []inbox.Gap{{Tag: cut[0].Tag(), Sequence: 1, Hour: cut[0].Hour()}, {Tag: holed[0].Tag(), Sequence: 2, Hour: holed[0].Hour()}}
		c.migrateLog(c.hosts[0], upgradeTime, gaps, imported...)
		c.migrateLog(c.hosts[1], upgradeTime, nil, slices.Concat(cut, holed, trunk, first, lacking)...)
		c.migrateLog(c.hosts[2], upgradeTime, gaps[1:], cut...)
		c.migrateLog(c.hosts[3], upgradeTime.Add(-20*time.Hour), nil, expired...)
		c.migrateLog(c.hosts[4], upgradeTime.Add(-40*time.Hour), nil)
	}})
	c.runFor(10 * time.Second)
	c.poolAt(c.hosts, replays...)
	c.runFor(20 * time.Second)
	const all = "gap1 c2 h1 gap2 h3 f1 f2"
	for index, expected := range []string{"l1", "", "h3 f1 f2 l1", all + " l1", all + " gap0 l1", all + " gap0 l1"} {
		actual := describeNewEntries(c.hosts[index])
		isOrdered := strings.Index(actual, "gap1") <= strings.Index(actual, "c2") && strings.Index(actual, "h1") <= strings.Index(actual, "gap2") &&
			strings.Index(actual, "gap2") <= strings.Index(actual, "h3")
		if !isOrdered || !slices.Equal(slices.Sorted(strings.FieldsSeq(actual)), slices.Sorted(strings.FieldsSeq(expected))) {
			t.Errorf("host %d has logged %q; expected %q, with each channel in order", index, actual, expected)
		}
		if missingCount := c.hosts[index].Inbox.CountMissing(); missingCount > 0 {
			t.Errorf("host %d lacks %d positions", index, missingCount)
		}
	}
}

func newImportingCluster(t *testing.T, seed uint64, tipCount int, historyMiB uint32) (c *cluster, tips []*message.Message) {
	c = newCluster(t, options{
		seed: seed, directoryCount: 4, hostCount: 5, editParameters: func(parameters *roster.Parameters) { parameters.HistoryMiB = historyMiB },
		fillLogs: func(c *cluster) {
			tips = c.signChannel(tipCount, strings.Repeat("t", message.MaxPayloadSize))
			for _, h := range c.hosts {
				c.migrateLog(h, upgradeTime, nil, tips...)
			}
		},
	})
	return c, tips
}

func TestImportResumesAfterFaultsAndDatesTheFloorByTheEarlierLog(t *testing.T) {
	for seed, applyFault := range []func(*cluster){
		func(c *cluster) { c.restartHost(c.hosts[0]) },
		func(c *cluster) { leader, _ := c.findLeader(); c.restartHost(leader) },
		func(c *cluster) { c.signEpoch(c.head, chain.IndexInherited, c.hosts[:4]) },
		func(c *cluster) {
			c.lossShare = 0.05
			c.hosts[0].log.SetReadFault(func() bool { return c.random.IntN(20) == 0 })
		},
	} {
		c, tips := newImportingCluster(t, uint64(seed), 1000, 1)
		late, fresh := c.hosts[4], c.signTip()
		late.isCutOff = true
		c.poolAt(c.hosts, fresh)
		c.runUntil(10*time.Second, "a part of the import", func() bool { return c.head.Listed.End > 200 })
		applyFault(c)
		c.awaitReplicated(time.Minute, fresh)
		for index, tip := range append(tips, fresh) {
			if position, isListed := c.positions[tip.ID()]; !isListed || int(position) != index {
				t.Fatalf("fault %d: message %d has position %d, %t", seed, index, position, isListed)
			}
		}
		late.isCutOff = false
		c.runFor(5 * time.Second)
		for _, h := range c.hosts {
			if entries := describeNewEntries(h); entries != "tip" || c.head.Floor == 0 {
				t.Errorf("fault %d: host %d has logged %.50q with the floor at %d; expected only the new tip", seed, h.self, entries, c.head.Floor)
			}
		}
		if c.head.FloorTime != upgradeTime.Add(-time.Minute) {
			t.Errorf("fault %d: the floor's time is %v from the upgrade; expected the importer's append time", seed, c.head.FloorTime.Sub(upgradeTime))
		}
	}
}

func TestImportEndsWithAGapIfTheImporterLosesItsLog(t *testing.T) {
	c, _ := newImportingCluster(t, 0, 1000, 100)
	c.runUntil(10*time.Second, "a part of the import", func() bool { return c.head.Listed.End > 200 })
	c.hosts[0].log = memorylog.New(1)
	c.restartHost(c.hosts[0])
	c.runUntil(time.Minute, "the end of the import", func() bool { return !c.head.Import.IsOpen })
	if c.head.Import.From < upgradeTime {
		t.Errorf("the import claims to be complete from %v before the upgrade", upgradeTime.Sub(c.head.Import.From))
	}
}
