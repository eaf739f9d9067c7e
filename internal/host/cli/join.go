package cli

import (
	"bufio"
	"fmt"
	"io"
	"net/netip"
	"os"
	"strings"

	"treecast/internal/admin/enrollment"
	"treecast/internal/host/desk"
)

type joinCommand struct {
	ConfigFlag
	Relay      *desk.RelayMode `enum:"auto,yes,outbound,no" help:"Whether to relay for others if the upload suffices. yes: at an open port, which publishes this host's IP address to all members, or else fail; outbound: without either; auto: yes if the operator can reach this host, and otherwise outbound; no: never. Default: auto, or a member's present role."`
	Address    netip.Addr      `placeholder:"IP" help:"The local address at which to relay, if this host has several."`
	Port       uint16          `placeholder:"P" help:"The TCP and UDP port at which others reach a relay. The local API of a new desk takes the next one. Default: 7400."`
	ListenPort uint16          `placeholder:"P" help:"The port of this host to which a router forwards --port. Default: the same, or else 7400."`
	Download   *float64        `name:"download-mbit-s" placeholder:"RATE" help:"A download budget in Mbit/s, beyond which the desk skips tips, or 0 for none. Such a desk does not relay. Default: that of the last join."`
	Invitation string          `arg:"" optional:"" help:"The operator's invitation. Default: standard input."`
}

func (command *joinCommand) Run() error {
	options := desk.JoinOptions{ConfigFile: command.Config, Port: command.Port, ListenPort: command.ListenPort, Address: command.Address.Unmap()}
	if options.DownloadMbitsPerSecond = command.Download; command.Relay != nil {
		options.Relay = *command.Relay
	} else if command.Download != nil && *command.Download != 0 {
		options.Relay = desk.RelayNo
	} else {
		fmt.Fprintln(os.Stderr, "If this host is reachable, a new desk relays for others, "+
			"which publishes its IP address to all members.\n"+
			"To keep the address out of the member list, join with --relay outbound, or with --relay no to not relay.")
	}
	invitation, err := command.readInvitation()
	if err != nil {
		return err
	}
	ctx, stop := newSignalContext()
	defer stop()
	result, err := desk.Join(ctx, invitation, options)
	if err != nil {
		return err
	}
	fmt.Printf("Joined as %q. The configuration is %s.\n", result.Name, command.Config)
	if result.RelayAddress.IsValid() {
		fmt.Printf("This desk relays for others at %s. Keep its node running, "+
			"and that port open for TCP and UDP.\n", result.RelayAddress)
		fmt.Println("Once the node runs, that address is published in the member list, where every member can see it.")
		if !result.IsRejoin {
			fmt.Printf("To prevent that, first repeat the join with the same "+
				"invitation:\n  treecast join --relay no%s\n", command.formatFlag())
		}
	} else if result.UDPFault != "" {
		fmt.Printf("This desk reads and sends public tips, but can neither send anonymously nor relay: %s.\n", result.UDPFault)
		fmt.Printf("For those, the firewall must pass outbound UDP to any port, and its replies. "+
			"The node notices that by itself, and relays after:\n  treecast relay%s\n", command.formatFlag())
	} else if !result.IsOutboundRelay {
		fmt.Printf("This desk sends and reads, but does not relay for others: %s.\n", result.NonRelayReason)
	} else if fmt.Println(outboundRelayNotice); result.NonRelayReason != "" {
		fmt.Printf("It is no public relay: %s.\n", result.NonRelayReason)
	}
	if enrollment.IsUnreachableReason(result.NonRelayReason) && !result.IsRejoin {
		fmt.Printf("To be a public relay, open the port, and repeat the join with the same invitation "+
			"before you start the node:\n  treecast join --relay yes%s\n", command.formatFlag())
	}
	if result.IsRejoin && command.Download != nil {
		fmt.Println("If the node runs, restart it to apply the download budget.")
	}
	if result.IsRejoin {
		fmt.Println("A running node changes to the new key by itself, and keeps its messages. If none runs, start it:")
	} else {
		fmt.Println("Start the node, and leave it running:")
	}
	fmt.Printf("  treecast node%s\n", command.formatFlag())
	return nil
}

// readInvitation reads standard input only until the invitation is complete, so that
// a user who pastes it need not end the input.
func (command *joinCommand) readInvitation() (enrollment.Invitation, error) {
	if command.Invitation != "" {
		return enrollment.ParseInvitation(command.Invitation)
	}
	fmt.Fprintln(os.Stderr, "Paste the invitation, and press Enter:")
	input, text := bufio.NewReader(io.LimitReader(os.Stdin, enrollment.MaxInvitationSize+1)), ""
	for {
		line, readErr := input.ReadString('\n')
		text += line
		invitation, err := enrollment.ParseInvitation(text)
		if isEnded := strings.TrimSpace(line) == "" &&
			strings.TrimSpace(text) != ""; err == nil || readErr != nil ||
			isEnded {
			return invitation, err
		}
		if isFirstLine := strings.TrimSpace(line) != "" &&
			strings.TrimSpace(text) == strings.TrimSpace(line); isFirstLine {
			fmt.Fprintln(os.Stderr, "That is not a whole invitation yet. Paste the rest, or press Enter to stop.")
		}
	}
}
