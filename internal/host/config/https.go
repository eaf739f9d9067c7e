package config

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"regexp"
	"strconv"
	"strings"
)

// HTTPS describes the listener for paired devices. It is off by default, because it shows the local network when a device sends, and
// opens a port to it. Turn it on for phones, a team or a part-time station (journal/paired-devices.md).
type HTTPS struct {
	// Address is the zero value if the listener is off.
	Address netip.AddrPort
	// URL is where devices reach the listener. It is optional if that is Address.
	URL string
	// CertificateFile and KeyFile are in PEM. Without them, the node generates a certificate.
	CertificateFile, KeyFile string
	// IsBehindProxy: a reverse proxy on this host ends TLS, and the listener takes plain HTTP on loopback.
	IsBehindProxy bool
}

var hostNamePattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9.-]*[a-z0-9])?$`)

// GetHost returns the Host header that a browser sends for URL, or an empty string if URL is invalid.
func (https HTTPS) GetHost() string {
	text := strings.TrimSuffix(strings.ToLower(https.URL), "/")
	if https.URL == "" {
		text = "https://" + https.Address.String()
	}
	parsed, err := url.Parse(text)
	if err != nil || text != "https://"+parsed.Host {
		return ""
	}
	host := parsed.Hostname()
	switch ip, err := netip.ParseAddr(host); {
	case ip.IsUnspecified(), ip.Zone() != "", err != nil && !hostNamePattern.MatchString(host):
		return ""
	case ip.Is6():
		host = "[" + ip.String() + "]"
	}
	switch port, err := strconv.ParseUint(parsed.Port(), 10, 16); {
	case parsed.Port() == "", port == 443:
		return host
	case err != nil, port == 0:
		return ""
	default:
		return fmt.Sprintf("%s:%d", host, port)
	}
}

func (https HTTPS) validate() error {
	switch {
	case https == HTTPS{}:
	case https.Address.Port() == 0:
		return errors.New(`https_address is missing or has port 0; expected an address such as "0.0.0.0:7443", or no other key that starts with https_`)
	case https.GetHost() == "" || https.IsBehindProxy && https.URL == "":
		return fmt.Errorf(`https_url is %q; expected the address that devices open, without a path, such as "https://192.168.1.20:7443"`, https.URL)
	case (https.CertificateFile == "") != (https.KeyFile == ""):
		return errors.New("only one of https_certificate_file and https_key_file is set; expected both or neither")
	case https.IsBehindProxy && (!https.Address.Addr().IsLoopback() || https.KeyFile != ""):
		return fmt.Errorf("https_behind_proxy is true, so the listener does not encrypt; expected a loopback https_address, not %s, and no certificate files", https.Address)
	}
	return nil
}
