package faults

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/testutil/networktest"
)

// shortenSurveys restarts the service. It then demotes a relay after 5 s.
func shortenSurveys(network *Network) {
	network.Operator.Service = append(network.Operator.Service, "--survey-interval", "500ms")
	network.Operator.Stop()
	network.LaunchService()
}

func waitForRelayCount(network *Network, relayCount int) {
	network.Helper()
	network.WaitForHealth("the relays have changed", func(health operator.Health) bool {
		return health.RelayCount == relayCount && health.SerialInForce == health.PublishedSerial
	})
}

// Only the relays that are present count, and a minority cannot make itself a majority.
func TestAbsentRelaysAreDemoted(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "HalfStopsAndReturns", Spec: Spec{Relays: 9, HasOperator: true}, Run: func(network *Network, nodes Group) {
			shortenSurveys(network)
			nodes[:4].Stop()
			waitForRelayCount(network, 6)
			nodes[4].Stop()
			tips := nodes[5:].Broadcast(single)
			nodes[:5].Start()
			waitForRelayCount(network, 10)
			nodes.WaitForTips(minute, tips...)
			nodes[0].WaitForStatus("is a relay", func(status client.Status) bool { return status.IsRelay && !status.IsStandby })
			// The promoted relays have the history, and are a majority with the operator's node.
			nodes[6:].Stop()
			nodes[0].Broadcast(single)
			nodes[6:].Start()
		}},
		{Name: "NetworkStartsWith45PercentOffline", Spec: Spec{Relays: 10, HasOperator: true}, IsLong: true, Run: func(network *Network, nodes Group) {
			network.AppointDirectories(append(Group{network.Operator}, nodes[7:]...))
			network.WaitForNewestRoster(nodes...)
			nodes.Stop()
			shortenSurveys(network)
			nodes[5:].Launch()
			waitForRelayCount(network, 6)
			nodes[5:].WaitUntilReady(minute)
			nodes[5:].Broadcast(single)
			nodes[:5].Start()
		}},
		{Name: "OperatorInAMinority", Spec: Spec{Relays: 7, HasOperator: true}, Run: func(network *Network, nodes Group) {
			shortenSurveys(network)
			network.WaitForNewestRoster(nodes...)
			network.CutOff(network.Operator, nodes[0], nodes[1], nodes[2])
			network.CheckNever(25*second, "a half has demoted the other", func() bool { return network.GetHealth().StandbyCount > 0 })
			network.Heal()
		}},
	})
}

func TestServiceAppointsTheFirstDirectories(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "UnderLoad", Spec: Spec{Relays: 5, HasOperator: true}, Run: func(network *Network, nodes Group) {
			state := network.GetStateDirectory()
			network.CheckNoError(os.Remove(filepath.Join(state, "operator.key")))
			network.Operator.Stop()
			// Each member has 30 hours of uptime, and the first and the last desk have been absent in a tenth of them.
			uptime := bytes.Repeat([]byte{30, 0}, 6)
			uptime[2*nodes[0].GetStatus().Index+1], uptime[2*nodes[4].GetStatus().Index+1] = 25, 25
			network.CheckNoError(os.WriteFile(filepath.Join(state, "uptime.bin"), uptime, 0o600))
			network.LaunchService()
			nodes.StartLoad(5, unlimited)
			shortenSurveys(network)
			health := network.WaitForHealth("four directories sign", func(health operator.Health) bool {
				return health.Directories.LiveCount == 4 && health.Directories.IsFresh
			})
			var names []string
			for _, directory := range health.Directories.Directories {
				names = append(names, directory.Name)
			}
			network.Check(slices.Equal(names, []string{"directory", nodes[1].Name, nodes[2].Name, nodes[3].Name}), "the directories are %q", names)
			network.WaitUntil(minute, "the deputy key is removed", func() bool {
				_, err := os.Stat(filepath.Join(state, "deputy.key"))
				return os.IsNotExist(err)
			})
			network.Operator.Stop()
			nodes[4].Broadcast(single)
			network.LaunchService()
			network.RunOperator("directories", "replace", nodes[1].Name, nodes[4].Name, network.GetOperatorKeyFlag())
			nodes[0].Broadcast(single)
		}},
	})
}
