package faults

import (
	"context"
	"crypto/sha256"
	"encoding/csv"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/admin/enrollment"
	"treecast/internal/admin/operator"
	"treecast/internal/format/keys"
	"treecast/internal/host/wait"
	"treecast/internal/testutil/networktest"
)

// A roster takes effect at every desk at its time, whatever that desk's clock shows.
func TestWrongClockMovesNoActivation(t *testing.T) {
	spec := Spec{Relays: 6, HasOperator: true}
	networktest.RunScenarios(t, []Scenario{
		{Name: "ClockOfANewDeskIsCorrected", Spec: Spec{Relays: 3, HasOperator: true}, Run: func(network *Network, _ Group) {
			network.SetActivationDelay(10 * second)
			network.Operator.Restart()
			desk := network.JoinStoppedDesk("North", network.RunOperator("invite", "North"), "--relay", "no")
			desk.SetClockOffset(200 * second)
			desk.Launch()
			desk.WaitForStatus("a roster lists it", func(status client.Status) bool {
				return strings.Contains(fmt.Sprint(status.Warnings), "takes effect at")
			})
			desk.SetClockOffset(0)
			desk.WaitUntilReady(minute)
		}},
		{Name: "FastClockAndARosterOfACopiedState", Spec: spec, Run: func(network *Network, nodes Group) {
			network.Operator.Stop()
			network.ReplaceState(network.CopyDirectory(network.GetStateDirectory()))
			network.RunOperator("set", "max_broadcast_rate=400")
			startFastDuringPendingRoster(nodes[0])
		}},
		{Name: "FastClockAndARosterOfANewSigningKey", Spec: spec, Run: func(network *Network, nodes Group) {
			network.Operator.Stop()
			rotateSigningKey(network)
			network.RunOperator("set", "max_broadcast_rate=400")
			startFastDuringPendingRoster(nodes[0])
		}},
		{Name: "FastClockAndANewOnionKey", Spec: Spec{Relays: 9, HasOperator: true}, IsLong: true, Run: func(network *Network, nodes Group) {
			network.AppointDirectories(nodes[4:8])
			publishChange(nodes, "set", "onion_key_lifetime_s=60")
			network.Operator.Stop()
			time.Sleep(62 * second) // Every relay draws its next onion key.
			network.BlockJoinService(nodes[1:])
			startFastDuringPendingRoster(nodes[0])
		}},
	})
}

// startFastDuringPendingRoster restarts relay with a clock that is an hour ahead, 7 s before its link is up. The stopped service must have a change to publish.
func startFastDuringPendingRoster(relay *Node) {
	network, serial := relay.Network, getSerial(relay)
	network.SetActivationDelay(15 * minute)
	network.LaunchService()
	waitForPublication(network, serial)
	time.Sleep(5 * second)
	relay.Stop()
	network.CutOff(relay)
	network.BlockJoinService(Group{relay})
	relay.SetClockOffset(hour)
	relay.Launch()
	time.Sleep(7 * second)
	network.Heal()
	relay.WaitUntilReady(minute)
	network.Check(getSerial(relay) == serial, "the relay uses roster %d; expected %d", getSerial(relay), serial)
	relay.Broadcast(single)
}

// A roster that no relay has got neither stalls nor forks the network.
func TestUnspreadRosterDoesNoHarm(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{
		{Name: "NewKeysOfHalfOfTheRelays", Spec: Spec{Relays: 3, HasOperator: true}, Run: func(network *Network, nodes Group) {
			network.SetActivationDelay(10 * second)
			network.Operator.Restart()
			rotateSigningKey(network)
			serial := waitForPublication(network, getSerial(nodes[0]))
			nodes[:2].ForEach(func(relay *Node) {
				relay.Run("join", network.RunOperator("rotate", relay.Name))
				waitForDeskState(network, relay.Name, "member")
			})
			network.CutOff(network.Operator)
			network.BlockJoinService(nodes)
			network.Check(network.GetHealth().PublishedSerial == serial, "a roster lists the new keys before the partition")
			network.WaitForHealth("the next roster is in force", func(health operator.Health) bool { return health.SerialInForce > serial })
			time.Sleep(2 * second)
			network.Heal()
			network.WaitForNewestRoster(nodes...)
			nodes.Broadcast(single)
		}},
		{Name: "NewDeskChecksInBeforeAFailover", Spec: Spec{Relays: 4, HasOperator: true}, Run: func(network *Network, relays Group) {
			signRoster(network, 300)
			desk := network.AdmitDesk("North", "--relay", "no")
			waitForDeskState(network, desk.Name, "member")
			desk.Kill()
			network.WaitForNewestRoster(relays...)
			backup, serial := network.BackUpState(), getSerial(relays[0])
			network.CutOff(network.Operator)
			network.FilterPackets(Group{desk}, Group{network.Operator}, tcp|udp, "drop")
			signRoster(network, 400)
			desk.Launch()
			time.Sleep(1500 * time.Millisecond)
			desk.Kill()
			failOver(network, backup)
			waitForLaterSerial(relays[0], serial)
			network.WaitForNewestRoster(relays...)
			desk.Launch()
			network.WaitForNewestRoster(desk)
			time.Sleep(3 * second)
			network.RunProgram("cmp", desk.Config.RosterFile, relays[0].Config.RosterFile)
		}},
	})
}

// The service admits desks as the operator has listed them, however many join at once.
func TestJoinsFollowTheList(t *testing.T) {
	spec := Spec{Relays: 4, HasOperator: true}
	networktest.RunScenarios(t, []Scenario{
		{Name: "InvitationAfterAnExpiryKeepsTheRow", Spec: spec, Run: func(network *Network, _ Group) {
			inviteList(network, "name,email,domain,relay\nexile,exile@example.org,provider,no\n", "--expires", "1s")
			waitForDeskState(network, "exile", "expired")
			network.WaitForMembers(6, network.AdmitDesk("exile"))
			row := listDesks(network)["exile"]
			for column, expected := range map[string]string{"relay": "no", "address": "", "domain": "provider", "email": "exile@example.org"} {
				network.Check(row[column] == expected, "the member's %s is %q; expected %q", column, row[column], expected)
			}
		}},
		{Name: "RevocationDuring1000ConcurrentJoins", Spec: spec, IsLong: true, RunsAlone: true, Run: revokeDuringJoins},
		{Name: "995DesksStartAfterTheFirstRoster", Spec: Spec{HasOperator: true}, IsLong: true, RunsAlone: true, Run: func(network *Network, _ Group) {
			desks := joinStoppedRelays(network, 998)
			desks[:3].Launch()
			waitForPublication(network, 0)
			for _, desk := range desks[3:] {
				desk.Launch()
			}
			network.WaitForMembers(999, desks...)
		}},
	})
}

// parseDeskRows returns the cells of the operator's CSV by the desk's name and the column's.
func parseDeskRows(network *Network, text string) map[string]map[string]string {
	records, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(text, "\ufeff"))).ReadAll()
	network.CheckNoError(err)
	rows := map[string]map[string]string{}
	for _, record := range records[1:] {
		row := map[string]string{}
		for index, column := range records[0] {
			row[column] = record[index]
		}
		rows[row["name"]] = row
	}
	return rows
}

func listDesks(network *Network) map[string]map[string]string {
	return parseDeskRows(network, network.RunOperator("list", "--csv"))
}

func waitForDeskState(network *Network, name, state string) {
	network.Helper()
	network.WaitUntil(20*second, name+" has the state "+state, func() bool { return listDesks(network)[name]["state"] == state })
}

func formatDeskList(deskCount int) string {
	list := []byte("name,email\n")
	for index := range deskCount {
		list = fmt.Appendf(list, "Desk %[1]d,desk%[1]d@example.org\n", index)
	}
	return string(list)
}

func inviteList(network *Network, list string, flags ...string) map[string]map[string]string {
	path := network.NewPath()
	network.CheckNoError(os.WriteFile(path, []byte(list), 0o600))
	return parseDeskRows(network, network.RunOperator(append([]string{"invite", "--csv", path}, flags...)...))
}

func joinStoppedRelays(network *Network, count int) (relays Group) {
	for name, row := range inviteList(network, formatDeskList(count)) {
		relays = append(relays, network.JoinStoppedDesk(name, row["invitation"], "--relay", "yes"))
	}
	return relays
}

func revokeDuringJoins(network *Network, nodes Group) {
	network.SetActivationDelay(20 * second)
	network.Operator.Wrapper = []string{"env", "GOMAXPROCS=4"}
	network.Operator.Restart()
	rows := inviteList(network, formatDeskList(50_000))
	load := nodes[:1].StartClients(func(context.Context, *Node) { runJoinLoad(network, rows, 150*second) })
	time.Sleep(20 * second)
	network.RunOperator("revoke", nodes[0].Name)
	nodes[0].WaitForWarning(45*second, client.WarningRevoked)
	nodes[0].Stop()
	load.Stop()
}

// runJoinLoad redeems 1,000 of the invitations in rows at a time, and repeats 5 check-ins a second. No request may fail.
func runJoinLoad(network *Network, rows map[string]map[string]string, duration time.Duration) {
	ctx, cancel := context.WithTimeout(network.Context(), duration)
	defer cancel()
	var (
		mutex    sync.Mutex
		joined   []*enrollment.Client
		requests sync.WaitGroup
	)
	invitations := make(chan string, len(rows))
	for _, row := range rows {
		invitations <- row["invitation"]
	}
	close(invitations)
	checkIn := func(desk *enrollment.Client) {
		_, err := desk.CheckIn(network.Context())
		network.CheckNoError(err)
	}
	for range 1000 {
		requests.Go(func() {
			for invitation := range invitations {
				if ctx.Err() != nil {
					return
				}
				desk := redeemInvitation(network, invitation)
				checkIn(desk)
				mutex.Lock()
				joined = append(joined, desk)
				mutex.Unlock()
			}
		})
	}
	for wait.Sleep(ctx, second/5) == nil {
		mutex.Lock()
		if desks := joined; len(desks) > 0 {
			requests.Go(func() { checkIn(desks[rand.N(len(desks))]) })
		}
		mutex.Unlock()
	}
	requests.Wait()
	network.Logf("%d desks have joined", len(joined))
}

func redeemInvitation(network *Network, text string) *enrollment.Client {
	invitation, err := enrollment.ParseInvitation(text)
	network.CheckNoError(err)
	member := keys.NewMemberPrivate(sha256.Sum256([]byte(text)))
	desk, err := enrollment.NewClient(invitation.Service, member)
	network.CheckNoError(err)
	_, err = desk.Join(network.Context(), enrollment.JoinRequest{Secret: invitation.Secret, Keys: enrollment.MemberKeys(member.Public())})
	network.CheckNoError(err)
	return desk
}
