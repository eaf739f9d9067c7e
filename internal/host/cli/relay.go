package cli

import (
	"fmt"

	"treecast/internal/host/desk"
)

const outboundRelayNotice = "This desk relays for others over the connections that it opens. It needs no open port, " +
	"and its address is not published. Keep its node running."

type relayCommand struct{ ConfigFlag }

func (command *relayCommand) Run() error {
	ctx, stop := newSignalContext()
	defer stop()
	if err := desk.BecomeOutboundRelay(ctx, command.Config); err != nil {
		return err
	}
	fmt.Println(outboundRelayNotice)
	fmt.Println("That takes effect with the operator's next roster, and needs no restart.")
	return nil
}
