package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
)

type inboxCommand struct {
	ConfigFlag
	NoBrowser bool `help:"Only print the link."`
}

func (command *inboxCommand) Run() error {
	nodeClient, err := command.newClient()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	inboxURL, err := nodeClient.CreateInboxURL(ctx)
	if err != nil {
		return fmt.Errorf("ask the node for a link: %w", err)
	}
	fmt.Fprintln(os.Stderr, "This link opens the inbox once, within 2 minutes:")
	fmt.Println(inboxURL)
	if !command.NoBrowser {
		if err := newBrowserCommand(inboxURL).Start(); err != nil {
			fmt.Fprintf(os.Stderr, "Open it in a browser; none could be started: %v\n", err)
		}
	}
	return nil
}

func newBrowserCommand(url string) *exec.Cmd {
	program := os.Getenv("BROWSER")
	switch {
	case program == "" && runtime.GOOS == "windows":
		return exec.Command("rundll32", "url.dll,FileProtocolHandler", url)
	case runtime.GOOS == "darwin":
		return exec.Command(cmp.Or(program, "open"), url)
	}
	return exec.Command(cmp.Or(program, "xdg-open"), url)
}
