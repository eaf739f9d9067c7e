package operator

import (
	"fmt"

	"treecast/client"
	"treecast/internal/host/api"
)

// formatMetrics returns health in the Prometheus text format.
func formatMetrics(health Health) (buffer []byte) {
	hasWarning := func(code string) float64 {
		_, exists := health.findWarning(code)
		return api.ConvertBool(exists)
	}
	canaries := health.Canaries
	for _, metric := range []struct {
		valueType  api.MetricType
		name, help string
		value      float64
	}{
		{api.TypeGauge, "ready", "1 if the directory node takes broadcasts.", api.ConvertBool(health.IsReady)},
		{api.TypeGauge, "members", "Members in the newest roster.", float64(health.MemberCount)},
		{api.TypeGauge, "relays", "Relays in the newest roster.", float64(health.RelayCount)},
		{api.TypeGauge, "standbys", "Demoted relays in the newest roster.", float64(health.StandbyCount)},
		{api.TypeGauge, "published_serial", "Serial of the newest roster.", float64(health.PublishedSerial)},
		{api.TypeGauge, "active_serial", "Serial of the roster in force.", float64(health.SerialInForce)},
		{api.TypeGauge, "publication_blocked", "1 if changes cannot be published.", hasWarning("publication_blocked")},
		{api.TypeGauge, "roster_unknown", "1 if the roster in force was not signed by this registry.", hasWarning("roster_unknown")},
		{api.TypeGauge, "fault_ratio", "Estimated share of relays that are offline or drop cells, averaged over a minute.", health.FaultShare},
		{api.TypeGauge, "fault_bound_ratio", "Share of faulty relays below which the promises hold.", health.FaultBound},
		{api.TypeGauge, "fault_bound_near", "1 if the fault share is at least four fifths of its bound.", hasWarning("fault_bound_near")},
		{api.TypeGauge, "reachable_ratio", "Share of recent probes that relays answered.", health.ReachableShare},
		{api.TypeGauge, "excluded_ratio", "Share of relays that the directory leaves out of the pools.", health.ExcludedShare},
		{api.TypeGauge, "closed_port_ratio", "Share of relays that are online, but that no new peer can reach.", health.ClosedPortShare},
		{api.TypeGauge, "hop_success_ratio", "Estimated share of cells that survive one hop.", health.HopSuccess},
		{api.TypeGauge, "broadcasts_per_second", "Recent broadcast rate of the whole network.", health.BroadcastRate},
		{api.TypeGauge, "admission_ratio", "Share of submissions that is admitted at the current load.", health.AdmissionProbability},
		{api.TypeCounter, "canaries_succeeded_total", "Canaries that came back and were accepted.", float64(canaries.SucceededCount)},
		{api.TypeCounter, "canaries_failed_total", "Canaries that were refused, lost or not accepted in time.", float64(canaries.FailedCount)},
		{api.TypeCounter, "canary_delivery_seconds_total", "Sum of the delivery times of the canaries that succeeded.", canaries.DeliverySecondsSum},
		{api.TypeGauge, "canary_last_delivery_seconds", "Time from the last successful canary's submission to its delivery.", canaries.DeliverySeconds},
		{api.TypeGauge, "canary_last_accept_seconds", "Time from the last successful canary's submission to its acceptance.", canaries.AcceptSeconds},
	} {
		buffer = api.AppendMetric(buffer, metric.valueType, "treecast_operator_"+metric.name, metric.help, metric.value)
	}
	return appendWarningMetric(health.Directories.appendMetrics(buffer), health.Warnings)
}

// appendWarningMetric appends one sample for each distinct code, so a new warning needs no metric of its own.
// deploy/alerts.yml alerts on every code that it does not exempt.
func appendWarningMetric(buffer []byte, warnings []client.Warning) []byte {
	const name = "treecast_operator_warning"
	buffer = fmt.Appendf(buffer, "# HELP %[1]s 1 for each warning that the operator's status has now.\n# TYPE %[1]s %[2]s\n", name, api.TypeGauge)
	isAppended := map[string]bool{}
	for _, warning := range warnings {
		if !isAppended[warning.Code] {
			buffer, isAppended[warning.Code] = fmt.Appendf(buffer, "%s{code=%q} 1\n", name, warning.Code), true
		}
	}
	return buffer
}
