package cli

import (
	"fmt"
	"net/netip"

	"treecast/internal/admin/operator"
)

type moveCommand struct {
	Address     netip.Addr `arg:"" name:"IP" help:"The IP address at which desks reach this host from now on. The ports stay."`
	JoinAddress string     `placeholder:"HOST:PORT" help:"The join service's new address in invitations. Default: the new IP address, unless it was another host or a DNS name."`
}

func (command *moveCommand) Run(state *operator.Operator) error {
	moved, err := state.Move(command.Address, command.JoinAddress)
	if err != nil {
		return err
	}
	fmt.Printf("Your node is now at %s, and the join service at %s. The desks learn that within a minute while the service runs.\n"+
		"Make a new backup, and invite again the desks that have not run their node yet.\n", moved.Directory, moved.Join)
	return nil
}
