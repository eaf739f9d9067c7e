package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"treecast/client"
	"treecast/internal/host/apitls"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
	"treecast/internal/host/web"
)

type inboxCommand struct {
	ConfigFlag
	NoBrowser bool `help:"Only print the URL of the page's private file."`
}

func (command *inboxCommand) Run() error {
	settings, err := command.loadClientSettings()
	if err != nil {
		return err
	}
	if settings.RemoteURL != "" {
		return errors.New(`this computer uses another desk; run "treecast device pair" there for this browser, and open the link`)
	}
	nodeClient := client.New(settings.APIURL(), settings.APIToken)
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	session, err := nodeClient.CreateInboxSession(ctx)
	if err != nil {
		return explainLoginError(err)
	}
	pageURL, err := writeInboxPage(settings, session.Token)
	if err != nil {
		return fmt.Errorf("write the inbox's page: %w; free some space, or set XDG_RUNTIME_DIR to a private directory on another disk", err)
	}
	if !command.NoBrowser {
		_ = newBrowserCommand(pageURL).Start() // The next line covers a failure.
	}
	fmt.Fprintln(os.Stderr, "If no browser appears, open this file. If the browser cannot read it, copy it to a private directory that the browser can read.")
	fmt.Println(pageURL)
	return nil
}

func explainLoginError(err error) error {
	if client.GetErrorCode(err) == "" {
		return fmt.Errorf("the node does not answer; start it with \"treecast node\": %w", err)
	}
	return err
}

// writeInboxPage writes the page, with a new session, to a file that only this user can read, and returns its URL.
// A page from the node's port could be that of another user who has had the port.
func writeInboxPage(settings config.Node, sessionToken string) (string, error) {
	home, err := os.UserHomeDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(home, ".treecast")
	if _, err := os.Stat(filepath.Join(home, "snap")); err == nil {
		directory = filepath.Join(home, "treecast-inbox") // A browser from a snap package cannot read hidden directories.
	}
	pageURL, err := writeInboxFile(directory, settings, sessionToken)
	// The shared temporary directory is no substitute: another user could later create a file at the URL.
	if runtimeDirectory := os.Getenv("XDG_RUNTIME_DIR"); err != nil && filepath.IsAbs(runtimeDirectory) {
		return writeInboxFile(filepath.Join(runtimeDirectory, "treecast"), settings, sessionToken)
	}
	return pageURL, err
}

func writeInboxFile(directory string, settings config.Node, sessionToken string) (string, error) {
	if err := diskio.CreateDirectory(directory); err != nil {
		return "", err
	}
	name := "inbox-" + strings.ReplaceAll(settings.APIAddress.String(), ":", "-")
	// An open tab loads its file again at a reload, and must not get another token's rights. The node stores no such digest.
	if _, isNamed := apitls.ParseNamedToken(settings.APIToken); isNamed {
		name += fmt.Sprintf("-%.8x", sha256.Sum256([]byte("treecast inbox file "+settings.APIToken)))
	}
	path := filepath.Join(directory, name+".html")
	pageURL := url.URL{Scheme: "file", Path: "/" + strings.TrimPrefix(filepath.ToSlash(path), "/")}
	return pageURL.String(), diskio.WriteFileAtomically(path, web.BuildStandalonePage(settings.APIURL(), sessionToken), 0o600)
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
