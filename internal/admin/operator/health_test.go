package operator

import (
	"math"
	"os"
	"regexp"
	"strings"
	"testing"

	"treecast/client"
)

func TestFaultShareIsCompleteSoonAfterAStart(t *testing.T) {
	var monitor healthMonitor
	for range 30 {
		monitor.recordStatus(client.Status{MemberCount: 6, ReachableShare: 0.67, HopSuccess: 1})
	}
	if share := monitor.getHealth().FaultShare; math.Abs(share-0.33) > 0.001 {
		t.Errorf("FaultShare is %.3f after 30 samples; expected 0.33", share)
	}
}

func TestEveryWarningHasOneSampleAndAnAlert(t *testing.T) {
	server := &server{operator: New(t.TempDir())}
	server.state.Store(&publication{network: Network{IsRestored: true, HasUnconfirmedInvitations: true}})
	server.health.recordStatus(client.Status{Warnings: []client.Warning{
		{Code: "added_later"}, {Code: "upgrade_required"}, {Code: "upgrade_required"}, {Code: "broadcast_deferred"},
	}})
	metrics := string(formatMetrics(server.describeHealth()))
	rules, err := os.ReadFile("../../../deploy/alerts.yml")
	checkNoError(t, err)
	match := regexp.MustCompile(`expr: treecast_operator_warning\{code!~"(.*)"\} == 1`).FindSubmatch(rules)
	if match == nil {
		t.Fatal("alerts.yml has no rule for all warnings")
	}
	exemptPattern := regexp.MustCompile("^(" + string(match[1]) + ")$")
	for _, code := range []string{"added_later", "upgrade_required", "registry_restored", "invitations_unconfirmed"} {
		if count := strings.Count(metrics, "\ntreecast_operator_warning{code=\""+code+"\"} 1"); count != 1 || exemptPattern.MatchString(code) {
			t.Errorf("%s has %d samples, and the exempt codes are %s; expected 1 sample and no exemption", code, count, exemptPattern)
		}
	}
	if strings.Contains(metrics, "broadcast_deferred") {
		t.Errorf("the metrics depend on the outbox:\n%s", metrics)
	}
}
