package client

import (
	"strings"
	"testing"

	"treecast/internal/host/apitls"
)

func FuzzParsePairingLink(f *testing.F) {
	f.Add("https://desk.example/#pair=" + strings.Repeat("A", 26) + "\r\n")
	f.Add("https://[fd00::1]/#pair=" + apitls.GenerateNamedToken(apitls.GetTokenPrefix("token")))
	f.Add("http://desk.example/#pair=" + strings.Repeat("A", 26))
	f.Fuzz(func(t *testing.T, link string) {
		baseURL, code, err := parsePairingLink(link)
		_, isPinned := apitls.ParseNamedToken(code)
		if err == nil && (strings.HasPrefix(baseURL, "https://") == isPinned || !strings.Contains(link, "https://") || !strings.Contains(link, PairingFragment+code)) {
			t.Errorf("%q gives the URL %q and the code %q; expected a pinned key or a verified certificate", link, baseURL, code)
		}
	})
}
