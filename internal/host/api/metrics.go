package api

import (
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
)

// MetricType is a type of the Prometheus text format.
type MetricType string

// The metric types.
const (
	TypeGauge   MetricType = "gauge"
	TypeCounter MetricType = "counter"
)

var helpEscaper = strings.NewReplacer(`\`, `\\`, "\n", `\n`)

// AppendMetric appends one sample without labels in the Prometheus text format.
func AppendMetric(buffer []byte, valueType MetricType, name, help string, value float64) []byte {
	return fmt.Appendf(buffer, "# HELP %[1]s %[2]s\n# TYPE %[1]s %[3]s\n%[1]s %[4]s\n",
		name, helpEscaper.Replace(help), valueType, strconv.FormatFloat(value, 'g', -1, 64))
}

func (handler *handler) serveMetrics(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	status, err := handler.backend.GetStatus(request.Context())
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "text/plain; version=0.0.4; charset=utf-8")
	writeBatch(writer, appendStatusMetrics(nil, status))
	return nil
}

// appendStatusMetrics omits PendingCount and the process's CPU time and memory: metrics are stored elsewhere for a long
// time, and must not show that this node has sent something.
func appendStatusMetrics(buffer []byte, health Status) []byte {
	health = omitChannelCheck(health)
	status := convertStatus(health)
	for _, gauge := range []struct {
		name, help string
		value      float64
	}{
		{"ready", "1 if the node takes submissions.", ConvertBool(status.IsReady)},
		{"catching_up", "1 while the log is behind the network.", ConvertBool(status.IsCatchingUp)},
		{"storage_failed", "1 if the latest write to the data directory failed.", ConvertBool(health.StoreError != nil)},
		{"log_unreadable", "1 if a read of the log, the archive, the pins or the watches has failed recently.", ConvertBool(health.ReadError != nil)},
		{"chain_epoch", "Number of the newest appointment of directories, or 0.", float64(status.Chain.Epoch)},
		{"chain_fresh", "1 while new checkpoints arrive.", ConvertBool(status.Chain.IsFresh)},
		{"chain_height", "Height of the newest checkpoint.", float64(status.Chain.Height)},
		{"chain_replicated_height", "Height up to which most relays have synced every message.", float64(status.Chain.ReplicatedHeight)},
		{"chain_listed_messages", "Messages that the checkpoints have listed.", float64(status.Chain.ListedCount)},
		{"chain_missing_messages", "Listed messages that this node has yet to fetch.", float64(status.Chain.MissingCount)},
		{"pooled_messages", "Messages of any sender that await a checkpoint at this node.", float64(status.Chain.PooledCount)},
		{"oldest_pooled_seconds", "Time for which the oldest pooled message has waited.", status.Chain.OldestPooledSeconds},
		{"members", "Members in the roster.", float64(status.MemberCount)},
		{"roster_serial", "Serial number of the roster.", float64(status.RosterSerial)},
		{"clock_offset_seconds", "Network time minus local time.", status.ClockOffsetSeconds},
		{"outbound_links", "Gossip links that this node opened.", float64(status.OutboundLinkCount)},
		{"inbound_links", "Gossip links that other members opened.", float64(status.InboundLinkCount)},
		{"reachable_ratio", "Share of recent probes that were answered.", status.ReachableShare},
		{"excluded_ratio", "Share of relays left out for dropping path probes.", status.ExcludedShare},
		{"slot_extension_seconds", "Time that the monitor has added to each slot because of delays.", status.SlotExtensionSeconds},
		{"scheduling_delay_seconds", "Longest delay of the node's timers in about the last second.", status.SchedulingDelaySeconds},
		{"busy_ratio", "Share of the time in which the node works or waits for a core.", status.BusyShare},
		{"hop_success_ratio", "Estimated share of cells that survive one hop.", status.HopSuccess},
		{"burst_size", "Attempts per burst at the current hop success.", float64(status.BurstSize)},
		{"network_broadcasts_per_second", "Recent broadcast rate of the whole network.", status.BroadcastRate},
		{"admission_ratio", "Share of submissions that is admitted at the current load.", status.AdmissionProbability},
	} {
		buffer = AppendMetric(buffer, TypeGauge, "treecast_"+gauge.name, gauge.help, gauge.value)
	}
	for _, count := range listCounters(health) {
		buffer = AppendMetric(buffer, TypeCounter, "treecast_"+count.Name+"_total", count.Help, float64(count.Value))
	}
	return buffer
}

// ConvertBool returns the value of a gauge for a condition.
func ConvertBool(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}
