package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"treecast/client"
)

const (
	statusTimeout      = 10 * time.Second
	statusPollInterval = 250 * time.Millisecond
)

// StatusFlags are the flags of a desk's and of the operator's status command.
type StatusFlags struct {
	JSON bool          `help:"Print the status as JSON."`
	Wait time.Duration `placeholder:"DURATION" help:"Wait up to this long until the node is ready, and fail if it is not."`
}

type statusCommand struct {
	ConfigFlag
	StatusFlags
}

func (command *statusCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), command.Wait+statusTimeout)
	defer cancel()
	return reportStatus(command.StatusFlags, printStatus, func() (client.Status, bool, error) {
		status, err := nodeClient.GetStatus(ctx)
		return status, status.IsReady, err
	})
}

// reportStatus polls fetchStatus until it is ready or flags.Wait has passed, and prints the last result.
func reportStatus[Status any](
	flags StatusFlags,
	printText func(Status),
	fetchStatus func() (status Status, isReady bool, err error),
) error {
	deadline := time.Now().Add(flags.Wait)
	status, isReady, err := fetchStatus()
	for !isReady && time.Now().Before(deadline) {
		time.Sleep(statusPollInterval)
		status, isReady, err = fetchStatus()
	}
	switch {
	case err != nil:
		return err
	case flags.JSON:
		err = json.NewEncoder(os.Stdout).Encode(status)
	default:
		printText(status)
	}
	if flags.Wait > 0 && !isReady {
		return fmt.Errorf("the node is not ready after %v", flags.Wait)
	}
	return err
}

func printStatus(status client.Status) {
	if len(status.Warnings) > 0 && status.Warnings[0].Code == client.WarningJoining {
		fmt.Printf("This desk is not a member yet, and cannot send or read. "+
			"Leave its node running.\nWaiting:  %s\n", status.Warnings[0].Message)
		return
	}
	health := "not ready, and refuses broadcasts as busy"
	if status.IsReady {
		health = "ready"
		if slices.ContainsFunc(status.Warnings, func(warning client.Warning) bool { return warning.Code == client.WarningUDPBlocked }) {
			health = "ready to read and to send public tips, but not to send anonymously or to relay"
		}
	} else if len(status.Warnings) > 0 && status.Warnings[0].Code == "catching_up" {
		// A node that is cut off is behind as well, but then the cause comes first.
		health = "catching up, and refuses broadcasts as busy until it has"
	}
	role := "a member that does not relay"
	if status.IsOutboundRelay {
		role = "an outbound relay"
	} else if status.IsRelay {
		role = "a relay"
	} else if status.IsStandby {
		role = "a relay on standby, because it was offline, behind or distant, or is often so"
	}
	fmt.Printf("Node %d is %s.\n", status.Index, health)
	fmt.Printf("Role:     %s, one of %d members in roster %d\n", role, status.MemberCount, status.RosterSerial)
	fmt.Printf("Peers:    %d outbound and %d inbound links; %.0f%% of probes answered\n",
		status.OutboundLinkCount, status.InboundLinkCount, 100*status.ReachableShare)
	fmt.Printf("Relaying: %.0f%% of cells survive a hop; burst size %d; tree rate %d\n", 100*status.HopSuccess, status.BurstSize, status.TreeRate)
	if status.IsLeftOut {
		fmt.Println("          Senders avoid this relay, because it was offline, or its cells were late or lost. " +
			"If that lasts, a warning below names the cause.")
	}
	fmt.Printf("Load:     %.1f broadcasts/s in the network; %.0f%% of submissions admitted\n",
		status.BroadcastRate, 100*status.AdmissionProbability)
	printChainStatus(status.Chain)
	if backfill := status.Backfill; len(backfill.Missing)+len(backfill.Expired) > 0 {
		fmt.Printf("Backfill: %s, %d to go; \"treecast backfill\" lists what is missing\n", describeProgress(backfill.BackfillProgress), backfill.CountMissing())
	}
	if download := status.Download; download.MbitPerSecond > 0 {
		fmt.Printf("Download: a budget of %.3g Mbit/s, of which tips get at least %.3g; %d skipped since the start\n",
			download.MbitPerSecond, download.MbitPerSecond-download.FixedMbitPerSecond, download.SkippedCount)
	}
	if status.Scopes == nil {
		fmt.Printf("Outbox:   %d pending\n", status.PendingCount)
	} else {
		fmt.Printf("Scopes:   %s\n", client.JoinScopes(status.Scopes))
	}
	fmt.Printf("Clock:    network time is %+.3f s from this host's\n", status.ClockOffsetSeconds)
	printWarnings(status.Warnings)
	printNotices(status.Notices)
}

func printChainStatus(status client.ChainStatus) {
	switch {
	case status.Epoch == 0:
		fmt.Println("Chain:    this node knows of no directories, so broadcasts stay pending")
	case status.IsFresh:
		fmt.Printf("Chain:    checkpoint %d of epoch %d; %d messages await the next\n", status.Height, status.Epoch, status.PooledCount)
	case status.Height == 0:
		fmt.Printf("Chain:    no checkpoint of epoch %d yet; %d messages await the first\n", status.Epoch, status.PooledCount)
	default:
		fmt.Printf("Chain:    stalled at checkpoint %d of epoch %d; %d messages await the next\n", status.Height, status.Epoch, status.PooledCount)
	}
	if status.MissingCount > 0 {
		fmt.Printf("Catch-up: %d listed messages remain to be fetched\n", status.MissingCount)
	}
}

func printWarnings(warnings []client.Warning) {
	for _, warning := range warnings {
		fmt.Printf("Warning:  %s (%s)\n", warning.Message, warning.Code)
	}
}
