package cli

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"treecast/client"
	"treecast/internal/host/config"
	"treecast/internal/host/store"
	"treecast/internal/host/web"
)

type inboxCommand struct {
	ConfigFlag
	NoBrowser bool `help:"Only print the link."`
}

func (command *inboxCommand) Run() error {
	settings, err := command.loadClientSettings()
	if err != nil {
		return err
	}
	nodeClient := client.New(settings.APIURL(), settings.APIToken)
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	inboxURL, err := nodeClient.CreateInboxURL(ctx)
	if err != nil && client.GetErrorCode(err) == "" {
		return fmt.Errorf("the node does not answer; start it with \"treecast node\": %w", err)
	} else if err != nil {
		return err
	}
	instruction := "Open"
	if !command.NoBrowser {
		if pageURL, err := writeInboxPage(ctx, nodeClient, settings); err != nil {
			printRisk(fmt.Sprintf("cannot write the inbox's page: %v", err))
		} else {
			_ = newBrowserCommand(pageURL).Start() // The next line covers a failure.
			fmt.Fprintln(os.Stderr, "If no browser appears, open", pageURL)
			instruction = "If your browser cannot read that file, open"
		}
	}
	fmt.Fprintln(os.Stderr, instruction, "this link. It works once, within 2 minutes.")
	fmt.Println(inboxURL)
	return nil
}

// writeInboxPage writes the page, with a new session, to a file that only this user can read, and returns its URL.
// A page from the node's port could be that of another user who has had the port.
func writeInboxPage(ctx context.Context, nodeClient *client.Client, settings config.Node) (string, error) {
	home, err := os.UserHomeDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(home, ".treecast")
	if _, err := os.Stat(filepath.Join(home, "snap")); err == nil {
		directory = filepath.Join(home, "treecast-inbox") // A browser from a snap package cannot read hidden directories.
	}
	if err := store.CreateDirectory(directory); err != nil {
		return "", err
	}
	session, err := nodeClient.CreateInboxSession(ctx)
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "inbox-"+strings.ReplaceAll(settings.APIAddress.String(), ":", "-")+".html")
	pageURL := url.URL{Scheme: "file", Path: "/" + strings.TrimPrefix(filepath.ToSlash(path), "/")}
	return pageURL.String(), store.WriteFileAtomically(path, web.BuildStandalonePage(settings.APIURL(), session.Token), 0o600)
}

func newBrowserCommand(pageURL string) *exec.Cmd {
	program := os.Getenv("BROWSER")
	switch {
	case program == "" && runtime.GOOS == "windows":
		return exec.Command("rundll32", "url.dll,FileProtocolHandler", pageURL)
	case runtime.GOOS == "darwin":
		return exec.Command(cmp.Or(program, "open"), pageURL)
	}
	return exec.Command(cmp.Or(program, "xdg-open"), pageURL)
}
