package operator

import (
	"slices"

	"treecast/client"
	"treecast/internal/host/api"
)

// formatMetrics returns health in the Prometheus text format.
func formatMetrics(health Health) (buffer []byte) {
	hasWarning := func(code string) float64 {
		return api.ConvertBool(slices.ContainsFunc(health.Warnings, func(warning client.Warning) bool { return warning.Code == code }))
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
		{api.TypeGauge, "published_serial", "Serial of the newest roster.", float64(health.PublishedSerial)},
		{api.TypeGauge, "active_serial", "Serial of the roster in force.", float64(health.SerialInForce)},
		{api.TypeGauge, "publication_blocked", "1 if changes cannot be published.", hasWarning("publication_blocked")},
		{api.TypeGauge, "roster_unknown", "1 if the roster in force was not signed by this registry.", hasWarning("roster_unknown")},
		{api.TypeGauge, "fault_ratio", "Estimated share of relays that are offline or drop cells, averaged over a minute.", health.FaultShare},
		{api.TypeGauge, "fault_bound_ratio", "Share of faulty relays below which the promises hold.", health.FaultBound},
		{api.TypeGauge, "fault_bound_near", "1 if the fault share is at least four fifths of its bound.", hasWarning("fault_bound_near")},
		{api.TypeGauge, "reachable_ratio", "Share of recent probes that relays answered.", health.ReachableShare},
		{api.TypeGauge, "excluded_ratio", "Share of relays that the directory leaves out of the pools.", health.ExcludedShare},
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
	return health.Directories.appendMetrics(buffer)
}
