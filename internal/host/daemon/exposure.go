package daemon

import (
	"strings"

	"treecast/client"
	"treecast/internal/core/node"
	"treecast/internal/format/clock"
)

// Invariant: while a warning says that this desk cannot hide a sender, it stores no anonymous broadcast without the consent of the
// sender or the operator. The check shares the driver's mutex with the submission, so both see the same roster and network time.

// readCoreStatus returns the core's status with the warning about uptime. The caller holds the driver's mutex.
func (daemon *daemon) readCoreStatus(now clock.Local) node.Status {
	status := daemon.driver.core.GetStatus(now)
	if warning, isLow := daemon.uptimeFile.getHistory().findWarning(status.Time.Network, daemon.driver.roster); isLow {
		status.Warnings = append(status.Warnings, warning)
	}
	return status
}

// checkExposure returns the refusal of an anonymous submission without consent, or nil. The caller holds the driver's mutex.
func (daemon *daemon) checkExposure(now clock.Local) error {
	if daemon.driver.roster.Parameters.NotAnonymous != 0 {
		return nil
	}
	var causes []string
	for _, warning := range daemon.readCoreStatus(now).Warnings {
		if client.Warning(warning).IsExposure() {
			causes = append(causes, warning.Message)
		}
	}
	if len(causes) == 0 {
		return nil
	}
	return &client.Error{Code: client.CodeConsentRequired, Message: "this desk could be identified as the sender: " + strings.Join(causes, "; ")}
}
