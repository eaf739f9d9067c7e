package faults

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/testutil/networktest"
)

const maxAcceptancePause = 3 * second

// startMixedLoad sends single tips, channels and feeds from at least 4 senders, at rates that are multiplied by scale.
func startMixedLoad(senders Group, scale float64) {
	half := len(senders) / 2
	senders.StartLoad(scale*float64(len(senders))/5, single)
	senders[:half].StartLoad(scale*float64(half)/4, unlimited)
	senders[half:].StartLoad(scale*float64(half)/6, anonymous)
	senders[len(senders)-4:].StartLoad(scale*13, feed)
}

// directoryFaults apply a fault to a directory, and return the function that ends it.
var directoryFaults = map[string]func(*Node) (undo func()){
	"Killed": func(target *Node) func() {
		target.Kill()
		return func() { target.Launch() }
	},
	"Paused": func(target *Node) func() {
		target.Pause()
		return target.Resume
	},
	"CutOff": func(target *Node) func() {
		target.Network.CutOff(target)
		return target.Network.Heal
	},
	"RolledBack": func(target *Node) func() {
		restore := target.BackUpDisk()
		time.Sleep(6 * second)
		target.Kill()
		restore()
		target.Launch()
		return func() {}
	},
	"Erased": func(target *Node) func() {
		target.Kill()
		target.EraseDisk()
		target.Launch()
		return func() {
			target.Network.AppointDirectories(target.Network.Nodes.Filter(func(node *Node) bool { return node.IsDirectory }))
		}
	},
}

// checkAcceptanceContinues applies change, and checks the pauses of acceptance until duration after it.
func checkAcceptanceContinues(network *Network, description string, duration, maxPause time.Duration, change func()) {
	network.Helper()
	start := time.Now()
	change()
	time.Sleep(duration)
	pause := network.MeasureAcceptancePause(start)
	network.Logf("%s: acceptance paused for %.2f s", description, pause.Seconds())
	network.Check(pause < maxPause, "%s: acceptance paused for %v; expected under %v", description, pause, maxPause)
}

// Under load, the fault of any one directory, or the loss of two of six, loses nothing and pauses acceptance for under 3 s.
func TestAcceptanceContinuesWithAQuorum(t *testing.T) {
	scenarios := []Scenario{
		{Name: "TwoOfSixKilled", Spec: Spec{Relays: 16}, IsLong: true, Run: killTwoOfSix},
		{Name: "DegradedLeader", Spec: Spec{Relays: 12}, IsLong: true, Run: degradeLeaders},
	}
	for name, applyFault := range directoryFaults {
		scenarios = append(scenarios,
			Scenario{Name: "OneOfFour" + name, Spec: Spec{Relays: 12}, IsLong: true, Run: applyToEachRole(4, applyFault)},
			Scenario{Name: "OneOfSix" + name, Spec: Spec{Relays: 16}, IsLong: true, Run: applyToEachRole(6, applyFault)})
	}
	networktest.RunScenarios(t, scenarios)
}

func applyToEachRole(directoryCount int, applyFault func(*Node) func()) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		startMixedLoad(nodes[directoryCount:], 1)
		time.Sleep(10 * second)
		for _, role := range []string{"leader", "monitor", "follower"} {
			leader, monitor := network.FindRoles()
			target := map[string]*Node{"leader": leader, "monitor": monitor, "follower": nodes.Exclude(leader, monitor)[0]}[role]
			var undo func()
			checkAcceptanceContinues(network, "fault of the "+role, 11*second, maxAcceptancePause, func() { undo = applyFault(target) })
			checkAcceptanceContinues(network, "return of the "+role, 8*second, maxAcceptancePause, undo)
		}
	}
}

func killTwoOfSix(network *Network, nodes Group) {
	startMixedLoad(nodes[6:], 1)
	time.Sleep(10 * second)
	for range 4 {
		leader, monitor := network.FindRoles()
		if monitor == leader {
			monitor = nodes[(leader.Index+1)%6]
		}
		checkAcceptanceContinues(network, "loss of two", 11*second, maxAcceptancePause, Group{leader, monitor}.Kill)
		checkAcceptanceContinues(network, "return of two", 6*second, maxAcceptancePause, Group{leader, monitor}.Launch)
	}
}

// A leader that still sends heartbeats is deposed only after about 6 s.
func degradeLeaders(network *Network, nodes Group) {
	const maxPause, randomLoss = 10 * second, "numgen random mod 100 < 20 drop"
	startMixedLoad(nodes[4:], 1)
	time.Sleep(8 * second)
	separate := func(leader *Node, others Group) {
		network.FilterPackets(Group{leader}, others, tcp|udp, "drop")
		network.FilterPackets(others, Group{leader}, tcp|udp, "drop")
	}
	for _, fault := range []struct {
		name  string
		apply func(leader *Node)
	}{
		{"failing syncs", func(leader *Node) { leader.Inject("fsync,fdatasync:error=EIO") }},
		{"hanging syncs", func(leader *Node) { leader.Inject(hangingSyncs) }},
		{"slow syncs", func(leader *Node) { leader.Inject("fsync,fdatasync:delay_enter=500ms") }},
		{"full disk", func(leader *Node) { leader.Inject("pwrite64:error=ENOSPC") }},
		{"failing reads", func(leader *Node) { leader.Inject(failingReads) }},
		{"no inbound packets", func(leader *Node) { network.FilterPackets(nodes, Group{leader}, tcp|udp, "drop") }},
		{"no outbound packets", func(leader *Node) { network.FilterPackets(Group{leader}, nodes, tcp|udp, "drop") }},
		{"no UDP", func(leader *Node) { network.Partition(Group{leader}, udp, "drop") }},
		{"no TCP", func(leader *Node) { network.Partition(Group{leader}, tcp, "drop") }},
		{"20% loss", func(leader *Node) { network.Partition(Group{leader}, tcp|udp, randomLoss) }},
		{"cut off from the directories", func(leader *Node) { separate(leader, nodes[:4]) }},
		{"cut off from the other relays", func(leader *Node) { separate(leader, nodes[4:]) }},
	} {
		leader, _ := network.FindRoles()
		checkAcceptanceContinues(network, fault.name, 18*second, maxPause, func() { fault.apply(leader) })
		leader.StopInjection()
		checkAcceptanceContinues(network, "end of "+fault.name, 8*second, maxPause, network.Heal)
	}
}

// Without a quorum of directories, tips stay pending, and only first tips are delivered. All are delivered and accepted within 30 s of its return.
func TestTipsOutlastTheLossOfTheQuorum(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "OutageOf40Seconds", Spec: Spec{Relays: 20}, Run: stopAllDirectories(40*second, 0)},
		{Name: "OutageOf10Minutes", Spec: Spec{Relays: 20}, IsLong: true, Run: stopAllDirectories(10*minute, 0)},
		{Name: "OutageOf10MinutesWithThreeFastFeeds", Spec: Spec{Relays: 20}, IsLong: true, Run: stopAllDirectories(10*minute, 3)},
		{Name: "AllOtherNodesRestartDuringTheOutage", Spec: Spec{Relays: 14}, Run: func(network *Network, nodes Group) {
			startMixedLoad(nodes[4:], 1)
			time.Sleep(8 * second)
			nodes[:4].Kill()
			for range 6 {
				time.Sleep(7 * second)
				nodes[4:].Kill()
				nodes[4:].Launch()
			}
			network.StopLoads()
			time.Sleep(20 * second)
			nodes[:4].Start()
		}},
		{Name: "ReplacementAfterTheHistoryHasPassed", Spec: Spec{Relays: 12, History: 30 * second}, Run: func(network *Network, nodes Group) {
			startMixedLoad(nodes[4:], 1)
			time.Sleep(45 * second)
			nodes[:4].Kill()
			for range 2 {
				network.AppointDirectories(nodes[4:8])
				time.Sleep(12 * second)
			}
		}},
		{
			Name: "ReplacementOfASetThatOnlyTheOperatorReaches", Spec: Spec{Relays: 12},
			Run: func(network *Network, nodes Group) {
				nodes[8].Broadcast(feed)
				network.CutOff(nodes[:4]...)
				time.Sleep(5 * second)
				network.AppointDirectories(nodes[4:8])
				network.Heal()
			},
		},
		{Name: "ReplacementAfterEachFaultOfAll", Spec: Spec{Relays: 14}, IsLong: true, Run: replaceAfterEachFault},
		{Name: "SoleDirectoryKilledRolledBackAndErased", Spec: Spec{Relays: 8, Directories: 1}, IsLong: true, Run: func(network *Network, nodes Group) {
			startMixedLoad(nodes, 1)
			for _, name := range []string{"Killed", "RolledBack", "Erased", "RolledBack"} {
				time.Sleep(10 * second)
				undo := directoryFaults[name](nodes[0])
				time.Sleep(15 * second)
				if undo(); name == "RolledBack" {
					network.AppointDirectories(nodes[:1])
				}
			}
		}},
	})
}

func stopAllDirectories(outage time.Duration, fastFeedCount int) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		startMixedLoad(nodes[6:], 0.25)
		for _, sender := range nodes[6 : 6+fastFeedCount] {
			Group{sender}.StartLoad(16, client.Submission{Channel: "fast", IsPublic: true, Payload: make([]byte, 1000)})
		}
		time.Sleep(10 * second)
		nodes[:6].Kill()
		killedAt := time.Now()
		time.Sleep(outage - deliveryTimeout)
		tips := network.ListTips(killedAt).SelectStored()
		network.CheckPending(deliveryTimeout, tips...)
		successors := slices.DeleteFunc(slices.Clone(tips), isFirstTip)
		nodes[6:].WaitForTips(deliveryTimeout, slices.DeleteFunc(slices.Clone(tips), func(tip *Tip) bool { return !isFirstTip(tip) })...)
		checkUndelivered(nodes[6:], successors...)
		nodes[:6].Launch()
		deadline := time.Now().Add(deliveryTimeout)
		nodes[6:].WaitForTips(deliveryTimeout, successors...)
		network.WaitUntilBacklogAccepted(time.Until(deadline), tips...)
	}
}

func replaceAfterEachFault(network *Network, nodes Group) {
	startMixedLoad(nodes[6:], 1)
	present, next := nodes[:4], nodes[4:10]
	erase := func(group Group) {
		group.Kill()
		group.ForEach((*Node).EraseDisk)
		group.Launch()
	}
	cutOff := func(group Group) {
		network.CutOff(group...)
		for _, node := range group {
			network.AddRules(fmt.Sprintf("ct mark 0 tcp dport %d drop", node.Port)) // the operator's connections
		}
		time.Sleep(5 * second)
	}
	for _, fault := range []struct{ apply, undo func(Group) }{
		{Group.Kill, Group.Launch}, {cutOff, func(Group) { network.Heal() }}, {erase, func(Group) {}}, {Group.Pause, Group.Resume},
		{func(Group) {}, func(Group) {}}, {Group.Kill, Group.Launch}, {cutOff, func(Group) { network.Heal() }},
	} {
		time.Sleep(8 * second)
		fault.apply(present)
		network.AppointDirectories(next)
		time.Sleep(3 * second)
		fault.undo(present)
		present, next = next, present
	}
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "Seed1", Spec: Spec{Relays: 10}, Run: applyRandomFaults(1, 8)},
		{Name: "Seed2", Spec: Spec{Relays: 10}, IsLong: true, Run: applyRandomFaults(2, 20)},
		{Name: "Seed3", Spec: Spec{Relays: 10}, IsLong: true, Run: applyRandomFaults(3, 20)},
	})
}

func applyRandomFaults(seed uint64, faultCount int) func(*Network, Group) {
	return func(network *Network, nodes Group) {
		random := rand.New(rand.NewPCG(seed, 0))
		heal := func(Group) { network.Heal() }
		stopInjection := func(side Group) { side.ForEach((*Node).StopInjection) }
		inject := func(injection string) func(Group) {
			return func(side Group) {
				side.ForEach((*Node).WaitForAPI)
				side.ForEach(func(node *Node) { node.Inject(injection) })
			}
		}
		var restore func()
		faults := []struct{ apply, undo func(Group) }{
			{func(Group) { nodes.Kill() }, func(Group) { nodes.Launch() }},
			{Group.Kill, Group.Launch},
			{Group.Pause, Group.Resume},
			{func(side Group) { network.CutOff(side...) }, heal},
			{func(side Group) { network.FilterPackets(side, nodes.Exclude(side...), tcp|udp, "drop") }, heal},
			{func(side Group) { network.FilterPackets(side, nodes, tcp|udp, "numgen random mod 100 < 20 drop") }, heal},
			{inject("fsync,fdatasync:error=EIO"), stopInjection},
			{inject(failingReads), stopInjection},
			{inject("pwrite64:error=ENOSPC"), stopInjection},
			{func(Group) { restore = nodes[8].BackUpDisk() }, func(Group) {
				nodes[8:].Kill()
				restore()
				nodes[9].EraseDisk()
				nodes[8:].Launch()
			}},
			{func(Group) { nodes.ForEach((*Node).WaitForAPI) }, func(Group) { network.AppointDirectories(nodes[:4]) }},
		}
		startMixedLoad(nodes[2:], 1)
		for range faultCount {
			time.Sleep([]time.Duration{second / 2, 2 * second, 5 * second, 10 * second}[random.IntN(4)])
			faultIndex, side := random.IntN(len(faults)), Group{}
			for _, index := range random.Perm(len(nodes))[:1+random.IntN(len(nodes)-1)] {
				side = append(side, nodes[index])
			}
			faults[faultIndex].apply(side)
			time.Sleep([]time.Duration{second / 5, second, 3 * second, 8 * second, 14 * second}[random.IntN(5)])
			faults[faultIndex].undo(side)
		}
		network.FindRoles()
	}
}
