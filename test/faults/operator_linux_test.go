package faults

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/operator"
	"treecast/internal/host/config"
	"treecast/internal/testutil/networktest"
)

// A fault of the operator's host during a change of the roster stops no desk, and undoes no revocation.
func TestNetworkOutlastsFaultsDuringRosterChanges(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "HostDiesAfterOfferingARoster", Spec: Spec{Relays: 6, HasOperator: true}, Run: func(network *Network, nodes Group) {
			serial := nodes[0].GetStatus().RosterSerial
			network.FilterPackets(nodes, Group{network.Operator}, tcp, "meta length >= 70 drop") // the requests for that roster
			network.Operator.Run("operator", "set", "max_broadcast_rate=400")
			network.WaitForHealth("the roster is published", func(health operator.Health) bool { return health.PublishedSerial > serial })
			time.Sleep(1500 * time.Millisecond)
			network.Operator.Kill()
			time.Sleep(40 * second)
			tip := nodes[0].Submit(single)
			network.CheckNoError(tip.Err)
			nodes.WaitForTips(minute, tip)
			nodes.ForEach(func(desk *Node) { network.Check(desk.GetStatus().IsReady, "%s is not ready", desk.Name) })
			network.Heal()
			network.Operator.Launch()
		}},
		{Name: "CutOffDeskAsksForAnUnspreadRoster", Spec: Spec{Relays: 4, Desks: 1, HasOperator: true}, IsLong: true, Run: askForUnspreadRoster},
		{Name: "RevocationWith3Of7RelaysDown", Spec: Spec{Relays: 6, Desks: 1, HasOperator: true}, Run: func(network *Network, nodes Group) {
			nodes[:3].Stop()
			network.Operator.Stop()
			network.Operator.Launch()
			network.WaitForHealth("the service answers", func(operator.Health) bool { return true })
			if _, err := network.Operator.TryRun("operator", "revoke", nodes[6].Name); err != nil {
				_, _ = network.Operator.TryRun("operator", "recover", "--no-network") // It is refused if a majority has answered meanwhile.
			}
			nodes[6].WaitForWarning(15*second, client.WarningRevoked)
			err := nodes[6].Submit(single).Err
			network.Check(client.GetErrorCode(err) == client.CodeRevoked, "the error is %v; expected revoked", err)
			nodes[6].Stop()
			nodes[:3].Start()
		}},
		{Name: "RelayMissesItsKeyChangeWhileAnotherIsDown", Spec: Spec{Relays: 3, HasOperator: true}, Run: func(network *Network, nodes Group) {
			network.Operator.Service = []string{"operator", "serve", "--activation-delay", "10s", "--canary-interval", "0"}
			network.Operator.Restart()
			serial := nodes[0].GetStatus().RosterSerial
			nodes[1].Stop()
			network.Operator.Run("operator", "set", "max_broadcast_rate=400")
			network.WaitForHealth("a roster is pending", func(health operator.Health) bool { return health.PublishedSerial > serial })
			nodes[0].Run("join", strings.TrimSpace(network.Operator.Run("operator", "rotate", nodes[0].Name)))
			network.WaitForHealth("a roster has the new key", func(health operator.Health) bool { return health.PublishedSerial > serial+1 })
			nodes[0].Stop()
			time.Sleep(25 * second)
			nodes[0].Start()
			nodes[2].Broadcast(single)
		}},
		{Name: "SixRelaysJoinFullLogsDuringAnAbsence", Spec: Spec{HasOperator: true}, Run: func(network *Network, _ Group) {
			network.EditNewConfig = func(settings *config.Node) { settings.RetentionBytes = 1 << 20 }
			nodes := network.AdmitDesks(3, 1)
			broadcastInChannels(nodes[:3], 100, 30, largeFeed)
			nodes[3].Broadcast(unlimited)
			nodes[3].Stop()
			network.AdmitDesks(6, 0)
			nodes[0].BroadcastMany(30, largeFeed)
			nodes[3].Start()
			nodes[3].Broadcast(unlimited)
		}},
	})
}

// The operator's node is the only directory, so that it can sign a roster while it is cut off. Tips then stay pending.
func askForUnspreadRoster(network *Network, nodes Group) {
	desk, serial := nodes[4], nodes[4].GetStatus().RosterSerial
	network.CutOff(network.Operator)
	for index := range 5 {
		network.AdmitDesk(fmt.Sprint("new-", index), "--relay", "yes")
	}
	network.WaitForHealth("a roster lists new relays", func(health operator.Health) bool { return health.PublishedSerial > serial })
	network.CutOff(desk)
	network.CheckNever(45*second, "the desk has fetched the roster", func() bool { return desk.GetStatus().RosterSerial > serial })
	network.Operator.Pause()
	network.Heal()
	network.CutOff(network.Operator)
	network.Operator.Resume()
	time.Sleep(40 * second)
	nodes.WaitForTips(minute, nodes[0].Store(single))
	network.Heal()
}

// The monitor and the diagnosis blame no healthy relay or firewall.
func TestFaultIsNotMisattributed(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "MonitorLoses45PercentOfItsDatagrams", Spec: Spec{Relays: 16, Directories: 1}, IsLong: true, Run: func(network *Network, nodes Group) {
			network.FilterPackets(nodes, nodes[:1], udp, "numgen random mod 100 < 45 drop")
			network.CheckNever(5*minute, "another relay is excluded", func() bool {
				status := nodes[0].GetStatus()
				return 16*status.ExcludedShare > 1.5 || status.ExcludedShare > 0 && !status.IsLeftOut
			})
			network.Heal()
		}},
		{Name: "DesksReachAFifthOfTheRelaysByTCP", Spec: Spec{Relays: 30}, IsLong: true, Run: func(network *Network, nodes Group) {
			network.FilterPackets(nodes[6:], nodes[6:], tcp|udp, "drop")
			network.Partition(nodes[:6], udp, "drop")
			nodes[6:].ForEach(func(desk *Node) {
				blamesUDP := func() bool { return desk.HasWarning(client.WarningUDPBlocked) }
				network.WaitUntil(2*minute, "a cause is named", func() bool { return blamesUDP() || desk.HasWarning(client.WarningNetworkUnreachable) })
				network.CheckNever(15*second, desk.Name+" blames its own UDP", blamesUDP)
			})
			network.Heal()
		}},
	})
}

// An operator's service that reaches a minority reports no revocation as done, and forms no second network from new relays.
func TestServiceInAMinorityChangesNothing(t *testing.T) {
	scenarios := []Scenario{{Name: "RevocationDuringAPendingRoster", Spec: Spec{Relays: 6, Desks: 1, HasOperator: true},
		Run: func(network *Network, nodes Group) {
			network.SetActivationDelay(25 * second)
			network.Operator.Restart()
			signRoster(network, 400)
			time.Sleep(2 * second)
			network.CutOff(network.Operator, nodes[0])
			time.Sleep(15 * second)
			checkRevocationFails(network, nodes)
			network.Heal()
		}}}
	for _, partition := range []struct {
		name                      string
		relayCount, minorityCount int
		delay                     time.Duration
	}{
		{"AloneAtOnce", 6, 0, 0}, {"WithOneRelay", 6, 1, 20 * second}, {"With4Of10RelaysEarly", 10, 4, 6 * second},
	} {
		for name, check := range map[string]func(*Network, Group){"Revocation": checkRevocationFails, "NewRelays": checkNewRelaysAcceptNothing} {
			scenarios = append(scenarios, Scenario{Name: name + partition.name, Spec: Spec{Relays: partition.relayCount, Desks: 1, HasOperator: true}, IsLong: true,
				Run: func(network *Network, nodes Group) {
					network.CutOff(append(Group{network.Operator}, nodes[:partition.minorityCount]...)...)
					time.Sleep(partition.delay)
					check(network, nodes)
					network.Heal()
				}})
		}
	}
	networktest.RunScenarios(t, scenarios)
}

func checkRevocationFails(network *Network, nodes Group) {
	network.Operator.CheckRefusal("exit status 1", "operator", "revoke", nodes[len(nodes)-1].Name)
}

func checkNewRelaysAcceptNothing(network *Network, _ Group) {
	var relays Group
	for index := range 9 {
		relays = append(relays, network.AdmitDesk(fmt.Sprint("new-", index), "--relay", "yes"))
	}
	checkNothingIsAccepted(network, relays)
}

func checkNothingIsAccepted(network *Network, relays Group) {
	time.Sleep(30 * second)
	relays.ForEach(func(relay *Node) {
		network.AllowPayloads(relay.Name)
		receipt, _ := relay.Client.Submit(network.Context(), client.Submission{Payload: []byte(relay.Name)}, 15*second)
		network.Check(receipt.State != client.StateAccepted, "%s has accepted a tip", relay.Name)
	})
}
