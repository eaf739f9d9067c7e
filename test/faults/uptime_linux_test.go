package faults

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"treecast/client"
	"treecast/internal/format/roster"
	"treecast/internal/testutil/networktest"
)

func TestDeskThatIsNewOrUsuallyOffNeedsConsent(t *testing.T) {
	networktest.RunScenarios(t, []Scenario{{Name: "Among1000Members", Spec: Spec{Relays: 6, Desks: 1, IdleMembers: 1000}, Run: func(network *Network, nodes Group) {
		const day = 24 * time.Hour
		desk := nodes[6]
		path := desk.Config.KeyFile + ".uptime"
		network.PublishRoster(func(parameters *roster.Parameters, _ []roster.Member) { parameters.NotAnonymous = 0 })
		// Too few members relay here, so each submission is refused. Only the causes differ.
		checkCause := func(step, expected string) {
			var warning client.Warning
			var err error
			network.WaitUntil(setupTimeout, "the desk is not busy", func() bool { // Other tests can overload the relays' host.
				warning, _ = desk.GetStatus().FindWarning(client.WarningUptimeTooLow)
				_, err = desk.Client.Submit(network.Context(), client.Submission{Payload: []byte("a tip")}, 0)
				return client.GetErrorCode(err) != client.CodeBusy
			})
			network.Check(client.GetErrorCode(err) == client.CodeConsentRequired && strings.Contains(err.Error(), warning.Message) &&
				strings.Contains(warning.Message, expected) && (expected == "") == (warning.Message == ""),
				"%s, the warning is %q and the submission gave %v; expected the cause %q", step, warning.Message, err, expected)
		}
		restartAfter := func(offline time.Duration) {
			desk.Stop()
			network.CheckNoError(os.WriteFile(path, fmt.Appendf(nil, `{"Online":%d,"Until":%d}`, 6*day, time.Now().Add(-offline).UnixNano()), 0o600))
			desk.Start()
		}
		checkCause("after the first start", "this desk is new")
		restartAfter(day)
		checkCause("after one day offline", "")
		restartAfter(7 * day)
		checkCause("after a week offline", "online for only 33%")

		// An earlier release has no such file, so the history starts from its last run.
		const runDuration = 10 * time.Second
		time.Sleep(runDuration)
		desk.Stop()
		network.CheckNoError(os.Remove(path))
		desk.Start()
		var history struct{ Online, Offline time.Duration }
		network.WaitUntil(minute, "the desk has stored its uptime", func() bool {
			content, _ := os.ReadFile(path)
			return json.Unmarshal(content, &history) == nil
		})
		network.Check(history.Online > runDuration && history.Offline == 0, "after an upgrade, the history is %+v; expected only the earlier runs", history)
	}}})
}
