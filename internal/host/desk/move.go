package desk

import (
	"context"
	"log/slog"
	"net/netip"
	"time"

	"treecast/internal/format/roster"
	"treecast/internal/host/config"
)

const (
	// moveReportInterval exceeds the service's least time between two moves.
	moveReportInterval = 15 * time.Second
	moveReportTimeout  = 30 * time.Second
)

// newMoveReporter returns daemon.Options.ReportMove.
func newMoveReporter(settings config.Node, logger *slog.Logger) func(context.Context) {
	var reportedAt time.Time
	return func(ctx context.Context) {
		if time.Since(reportedAt) < moveReportInterval {
			return
		}
		ctx, cancel := context.WithTimeout(ctx, moveReportTimeout)
		defer cancel()
		service, err := newServiceClient(settings, settings.KeyFile)
		if err == nil {
			service.Source.IsRelay = true
			err = service.ReportMove(ctx)
		}
		if reportedAt = time.Now(); err != nil {
			logger.Warn("the operator has not listed this relay's new address; retrying", "error", err)
		}
	}
}

// findMovedService returns enrollment.Client.OtherAddress, which is joinAddress with the IP address of the operator's
// node in newest. It is empty if that is no other address, or if joinAddress has a DNS name, which the operator can change.
func findMovedService(joinAddress string, newest *roster.Roster) string {
	configured, err := netip.ParseAddrPort(joinAddress)
	directory, exists := newest.Directory()
	if err != nil || !exists || newest.Member(directory).Address.Addr() == configured.Addr() {
		return ""
	}
	return netip.AddrPortFrom(newest.Member(directory).Address.Addr(), configured.Port()).String()
}
