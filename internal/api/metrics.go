package api

import (
	"net/http"
	"net/url"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

func newProcessRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

func (handler *handler) serveMetrics(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	status, err := handler.backend.GetStatus(request.Context())
	if err != nil {
		return err
	}
	snapshot := prometheus.NewRegistry()
	if err := snapshot.Register(statusCollector(status)); err != nil {
		return err
	}
	extendWriteDeadline(writer)
	options := promhttp.HandlerOpts{DisableCompression: true}
	promhttp.HandlerFor(prometheus.Gatherers{handler.processMetrics, snapshot}, options).ServeHTTP(writer, request)
	return nil
}

// statusCollector exports one Status. It omits PendingCount: metrics are stored
// elsewhere for a long time, and must not show that this node has sent something.
type statusCollector Status

func (collector statusCollector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(collector, descriptions)
}

func (collector statusCollector) Collect(metrics chan<- prometheus.Metric) {
	emitMetric := func(valueType prometheus.ValueType, name, help string, value float64) {
		metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("treecast_"+name, help, nil, nil), valueType, value)
	}
	status := convertStatus(Status(collector))
	for _, gauge := range []struct {
		name, help string
		value      float64
	}{
		{"ready", "1 if the node takes submissions.", convertBool(status.IsReady)},
		{"catching_up", "1 while the log is behind the network.", convertBool(status.IsCatchingUp)},
		{"storage_failed", "1 if the latest write to the data directory failed.", convertBool(collector.StoreError != nil)},
		{"members", "Members in the roster.", float64(status.MemberCount)},
		{"roster_serial", "Serial number of the roster.", float64(status.RosterSerial)},
		{"clock_offset_seconds", "Network time minus local time.", status.ClockOffsetSeconds},
		{"outbound_links", "Gossip links that this node opened.", float64(status.OutboundLinkCount)},
		{"inbound_links", "Gossip links that other members opened.", float64(status.InboundLinkCount)},
		{"reachable_ratio", "Share of recent probes that were answered.", status.ReachableShare},
		{"hop_success_ratio", "Estimated share of cells that survive one hop.", status.HopSuccess},
		{"burst_size", "Attempts per burst at the current hop success.", float64(status.BurstSize)},
		{"network_broadcasts_per_second", "Recent broadcast rate of the whole network.", status.BroadcastRate},
		{"admission_ratio", "Share of submissions that is admitted at the current load.", status.AdmissionProbability},
	} {
		emitMetric(prometheus.GaugeValue, gauge.name, gauge.help, gauge.value)
	}
	for _, count := range listCounters(Status(collector)) {
		emitMetric(prometheus.CounterValue, count.Name+"_total", count.Help, float64(count.Value))
	}
}

func convertBool(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}
