package cli

import (
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"treecast/internal/host/apitls"
	"treecast/internal/host/config"
)

func TestEachTokenHasItsOwnInboxFile(t *testing.T) {
	const apiToken = "0123456789abcdef"
	t.Setenv("HOME", t.TempDir())
	t.Setenv("USERPROFILE", t.TempDir())
	reader, sender := apitls.GenerateNamedToken(apitls.GetTokenPrefix(apiToken)), apitls.GenerateNamedToken(apitls.GetTokenPrefix(apiToken))
	pageURLs := map[string]bool{}
	for _, token := range []string{reader, sender, apiToken, reader, apiToken} {
		pageURL, err := writeInboxPage(config.Node{APIAddress: netip.MustParseAddrPort("127.0.0.1:1"), APIToken: token}, "session")
		if pageURLs[pageURL] = true; err != nil {
			t.Fatal(err)
		}
	}
	if len(pageURLs) != 3 {
		t.Errorf("three tokens have the files %v", pageURLs)
	}
}

func TestInboxFileIsInTheRuntimeDirectoryIfTheHomeIsUnwritable(t *testing.T) {
	home, runtimeDirectory := filepath.Join(t.TempDir(), "file"), t.TempDir()
	if err := os.WriteFile(home, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("HOME", home)
	t.Setenv("USERPROFILE", home)
	settings := config.Node{APIAddress: netip.MustParseAddrPort("127.0.0.1:1"), APIToken: "0123456789abcdef"}
	t.Setenv("XDG_RUNTIME_DIR", "")
	if pageURL, err := writeInboxPage(settings, "session"); err == nil {
		t.Errorf("without a private directory, the page is at %s; expected an error", pageURL)
	}
	t.Setenv("XDG_RUNTIME_DIR", runtimeDirectory)
	if pageURL, err := writeInboxPage(settings, "session"); err != nil || !strings.Contains(pageURL, filepath.ToSlash(runtimeDirectory)) {
		t.Errorf("the page is at %q with error %v; expected it in %s", pageURL, err, runtimeDirectory)
	}
}
