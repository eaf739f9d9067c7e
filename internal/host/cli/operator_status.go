package cli

import (
	"fmt"

	"treecast/internal/admin/operator"
)

type operatorStatusCommand struct {
	StatusFlags
}

func (command *operatorStatusCommand) Run(state *operator.Operator) error {
	return reportStatus(command.StatusFlags, printHealth, func() (operator.Health, bool, error) {
		health, err := state.FetchHealth()
		return health, health.IsReady, err
	})
}

func printHealth(health operator.Health) {
	switch {
	case health.PublishedSerial == 0:
		fmt.Println("The network has not started.")
	case health.IsReady:
		fmt.Println("The network is running.")
	default:
		fmt.Println("The directory node is not ready, so the figures below may not describe the network.")
	}
	if health.PublishedSerial != 0 {
		printHealthFigures(health)
	}
	printWarnings(health.Warnings)
}

func printHealthFigures(health operator.Health) {
	stage, changes := "is in force", "none are waiting"
	if health.SerialInForce < health.PublishedSerial && health.ActivationTime.Unix() > 0 {
		stage = "takes effect at " + health.ActivationTime.Local().Format(timeLayout)
	}
	if health.HasUnpublishedChanges {
		changes = "some wait for the next roster"
	}
	fmt.Printf("Roster:   %d %s, with %d members and %d relays\n", health.PublishedSerial, stage, health.MemberCount, health.RelayCount)
	if health.StandbyCount > 0 {
		fmt.Printf("Standby:  %d more relays are demoted, because they are or often were offline, behind or distant\n", health.StandbyCount)
	}
	fmt.Printf("Changes:  %s\n", changes)
	fmt.Printf("Faults:   about %.0f%% of relays are offline or drop cells; the bound is %.0f%%\n", 100*health.FaultShare, 100*health.FaultBound)
	fmt.Printf("Load:     %.1f broadcasts/s; %.0f%% of submissions admitted\n", health.BroadcastRate, 100*health.AdmissionProbability)
	if set := health.Directories; set.IsKnown && set.Epoch != 0 {
		fmt.Printf("Chain:    height %d; %d of %d directories are live, and a checkpoint needs %d\n", set.Height, set.LiveCount, len(set.Directories), set.Quorum)
	}
	canaries := health.Canaries
	fmt.Printf("Canaries: %d succeeded and %d failed", canaries.SucceededCount, canaries.FailedCount)
	if canaries.SucceededCount > 0 {
		fmt.Printf("; the last success was delivered in %.1f s and accepted in %.1f s", canaries.DeliverySeconds, canaries.AcceptSeconds)
	}
	fmt.Println()
}
