package cli

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"

	"treecast/client"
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
	if err != nil && client.GetErrorCode(err) == "" {
		return fmt.Errorf("the node does not answer; start it with \"treecast node\": %w", err)
	} else if err != nil {
		return err
	}
	instruction := "Open"
	if !command.NoBrowser && newBrowserCommand(inboxURL).Start() == nil {
		instruction = "If no browser appears, open"
	}
	fmt.Fprintln(os.Stderr, instruction, "this link. It works once, within 2 minutes.")
	fmt.Println(inboxURL)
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
