package api

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"treecast/client"
	"treecast/internal/core/counter"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
)

func (handler *handler) serveStatus(writer http.ResponseWriter, request *http.Request, _ url.Values) error {
	status, err := handler.backend.GetStatus(request.Context())
	if err != nil {
		return err
	}
	reader := getCaller(request.Context())
	if reader.token != nil {
		status = omitChannelCheck(status)
	}
	converted := convertStatus(status)
	converted.Backfill = convertBackfillStatus(status.Archive, reader.hasScope(client.ScopeRead))
	converted.HistoryCursor, converted.EndCursor = handler.log.HistoryCursor(), handler.log.EndCursor()
	converted.IdempotencyStamp = newStamp(converted.EndCursor, handler.log.OutboxGeneration(), status).String()
	// The count and the warnings about broadcasts would show when another token's holder sends.
	if reader.token != nil {
		converted.PendingCount, converted.Scopes = 0, reader.token.Scopes
	}
	if reader.isDevice() {
		restrictStatus(&converted)
	}
	if reader.isDevice() || !reader.hasScope(client.ScopeSend) {
		converted.Warnings = slices.DeleteFunc(converted.Warnings, func(warning client.Warning) bool { return strings.HasPrefix(warning.Code, "broadcast_") })
	}
	writeJSON(writer, http.StatusOK, converted)
	return nil
}

// omitChannelCheck returns the status of a node without channels. The time from a start to readiness would show an open one.
func omitChannelCheck(status Status) Status {
	warningCount := len(status.Warnings)
	status.Warnings = slices.DeleteFunc(slices.Clone(status.Warnings), func(warning node.Warning) bool { return warning.Code == node.WarningCheckingChannels })
	status.IsReady = status.IsReady || len(status.Warnings) < warningCount
	return status
}

func convertStatus(status Status) client.Status {
	head := &status.Chain.Head
	converted := client.Status{
		SlotExtensionSeconds: status.SlotExtension.Seconds(), SchedulingDelaySeconds: status.Delays.Scheduling.Duration().Seconds(),
		BusyShare: status.Delays.BusyShare.GetFraction(),

		IsReady:              status.IsReady && status.StoreError == nil,
		IsCatchingUp:         status.IsCatchingUp,
		Warnings:             []client.Warning{},
		NeedsConsent:         status.NeedsConsent,
		Index:                uint32(status.Self),
		IsRelay:              status.IsRelay,
		IsStandby:            status.IsStandby,
		IsOutboundRelay:      status.IsOutboundRelay,
		MemberCount:          status.MemberCount,
		RosterSerial:         status.RosterSerial,
		NetworkTime:          convertTime(status.Time.Network),
		ClockOffsetSeconds:   status.Time.Network.Sub(clock.Network(status.Time.Local)).Seconds(),
		OutboundLinkCount:    status.OutboundLinkCount,
		InboundLinkCount:     status.InboundLinkCount,
		ReachableShare:       status.ReachableShare,
		HasBitmap:            status.HasBitmap,
		ExcludedShare:        status.ExcludedShare,
		TreeRate:             status.TreeRate,
		IsLeftOut:            status.Absence.Contains(status.Self),
		HopSuccess:           status.HopSuccess,
		BurstSize:            status.BurstSize,
		BroadcastRate:        status.BroadcastRate,
		AdmissionProbability: status.AdmissionProbability,
		PendingCount:         status.PendingCount,
		Chain: client.ChainStatus{
			Epoch: status.Chain.Epoch.Number(), Directories: []uint32{}, IsFresh: status.Chain.IsFresh, IsLeader: status.Directory.IsLeader,
			Height: uint64(head.Height), ReplicatedHeight: uint64(head.ReplicatedHeight), Time: convertTime(head.Time),
			ListedCount: uint64(head.Listed.End), MissingCount: status.Chain.MissingCount,
			PooledCount: status.Chain.PooledCount, OldestPooledSeconds: status.Chain.OldestPooledAge.Seconds(),
		},
		Download: convertDownloadStatus(status),
		Counters: map[string]uint64{},
	}
	converted.Notices = ConvertNotices(status.Notices.ListCurrent(status.Time.Network))
	if epoch := status.Chain.Epoch; epoch != nil {
		for _, directory := range epoch.GetTerm().Directories {
			converted.Chain.Directories = append(converted.Chain.Directories, uint32(directory.Member))
		}
	}
	if status.StoreError != nil {
		converted.Warnings = append(converted.Warnings, client.Warning{
			Code: string(client.CodeStorageFailed), Message: "The node cannot write to its data directory: " + status.StoreError.Error(),
		})
	}
	if status.ReadError != nil {
		converted.Warnings = append(converted.Warnings, client.Warning{
			Code: "log_unreadable",
			Message: "this node cannot read its log or a file beside it, which can stop readers, delay deliveries and keep broadcasts pending: " +
				status.ReadError.Error(),
		})
	}
	for _, warning := range status.Warnings {
		converted.Warnings = append(converted.Warnings, client.Warning(warning))
	}
	for _, count := range listCounters(status) {
		converted.Counters[count.Name] = count.Value
	}
	return converted
}

// listCounters returns the core's and the transport's counters.
func listCounters(status Status) []Counter {
	var counters []Counter
	for event := range counter.EventCount {
		name, help := event.Describe()
		counters = append(counters, Counter{Name: name, Help: help, Value: status.Counters[event]})
	}
	for _, count := range status.TransportCounters {
		count.Name = "transport_" + count.Name
		counters = append(counters, count)
	}
	return counters
}

// convertTime maps 0, which means unknown, to the zero Time.
func convertTime(networkTime clock.Network) time.Time {
	if networkTime == 0 {
		return time.Time{}
	}
	return time.Unix(0, int64(networkTime)).UTC()
}
