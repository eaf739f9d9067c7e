package cli

import (
	"net/netip"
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
