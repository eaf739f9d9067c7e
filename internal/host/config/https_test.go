package config

import (
	"net/netip"
	"strings"
	"testing"

	"treecast/internal/testutil/require"
)

func TestHTTPSHostIsThatOfABrowser(t *testing.T) {
	for url, expected := range map[string]string{
		"": "10.0.0.2:7443", "HTTPS://Desk.Example/": "desk.example", "https://desk.example:443": "desk.example", "https://[FD00:0::1]:0080": "[fd00::1]:80",
		"http://desk.example": "", "desk.example": "", "https://desk.example/inbox": "", "https://a@desk.example": "", "https://desk.example?": "",
		"https://0.0.0.0": "", "https://desk.example:0": "", "https://desk.example:65536": "", "https://bücher.example": "", "https://": "",
	} {
		require.Equal(t, "host of "+url, HTTPS{Address: netip.MustParseAddrPort("10.0.0.2:7443"), URL: url}.GetHost(), expected)
	}
}

func TestInvalidHTTPSSettingsNameTheirKey(t *testing.T) {
	const url = "https://desk.example"
	loopback, wildcard := netip.MustParseAddrPort("127.0.0.1:7443"), netip.MustParseAddrPort("0.0.0.0:7443")
	for settings, expectedKey := range map[HTTPS]string{
		{URL: url}:                                         "https_address",
		{Address: wildcard}:                                "https_url",
		{Address: loopback, IsBehindProxy: true}:           "https_url",
		{Address: loopback, KeyFile: "key"}:                "https_certificate_file",
		{Address: wildcard, URL: url, IsBehindProxy: true}: "loopback",
		{Address: loopback, URL: url, IsBehindProxy: true, CertificateFile: "a", KeyFile: "b"}: "https_behind_proxy",
	} {
		if err := settings.validate(); err == nil || !strings.Contains(err.Error(), expectedKey) {
			t.Errorf("%+v gives the error %v; expected one about %s", settings, err, expectedKey)
		}
	}
}

func TestHTTPSSettingsSurviveTheirFile(t *testing.T) {
	for _, settings := range []HTTPS{
		{}, {Address: netip.MustParseAddrPort("[::]:443"), URL: "https://desk.example", CertificateFile: "a", KeyFile: "b"},
		{Address: netip.MustParseAddrPort("127.0.0.1:1"), URL: "https://desk.example", IsBehindProxy: true},
	} {
		node := NewDefaultNode()
		node.HTTPS = settings
		decoded, err := newDocument(node).toNode()
		if err != nil || decoded.HTTPS != settings || settings.validate() != nil {
			t.Errorf("%+v is read as %+v with the errors %v and %v", settings, decoded.HTTPS, err, settings.validate())
		}
	}
}

func FuzzHTTPSHost(f *testing.F) {
	f.Add("https://Desk.example:7443/")
	f.Add("https://[fd00::1]")
	f.Fuzz(func(t *testing.T, url string) {
		if host := (HTTPS{URL: url}).GetHost(); host != "" {
			require.Equal(t, "host of the canonical URL", HTTPS{URL: "https://" + host}.GetHost(), host)
		}
	})
}
