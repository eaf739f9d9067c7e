package api

import (
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/netip"
	"os"
	"slices"
	"strings"

	"treecast/client"
	"treecast/internal/host/nodeproof"
	"treecast/internal/host/store"
)

// AddressHistory is a file with a line for each address that the API has had. Another user of the
// host can listen on a previous one, and forward the challenge of a client with an outdated URL.
type AddressHistory struct {
	path    string
	current netip.AddrPort
}

// NewAddressHistory returns the history of the node with keyFile, whose API listens on current.
func NewAddressHistory(keyFile string, current netip.AddrPort) AddressHistory {
	return AddressHistory{keyFile + ".addresses", current}
}

// readAddresses skips malformed lines.
func (history AddressHistory) readAddresses() (addresses []netip.AddrPort, err error) {
	content, err := os.ReadFile(history.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read the previous values of api_address: %w", err)
	}
	for field := range strings.FieldsSeq(string(content)) {
		if address, err := netip.ParseAddrPort(field); err == nil {
			addresses = append(addresses, address)
		}
	}
	return addresses, nil
}

// RecordAddress adds the current address to the file.
func (history AddressHistory) RecordAddress() error {
	addresses, err := history.readAddresses()
	if err != nil || slices.Contains(addresses, history.current) {
		return err
	}
	var content []byte
	for _, address := range append(addresses, history.current) {
		content = fmt.Appendln(content, address)
	}
	return store.WriteFileAtomically(history.path, content, 0o600)
}

// checkAddress refuses a previous address, and a previous port at any address, because localhost has two.
func (history AddressHistory) checkAddress(dialed netip.AddrPort) error {
	if !dialed.IsValid() || dialed == history.current {
		return nil
	}
	addresses, err := history.readAddresses()
	if slices.ContainsFunc(addresses, func(previous netip.AddrPort) bool {
		return previous == dialed || previous.Port() == dialed.Port() && dialed.Port() != history.current.Port()
	}) {
		return newError(client.CodeForbidden, "the client has connected to %s, where the node no longer listens", dialed)
	}
	return err
}

// FilterChallenges returns handler, except that it gives no proof to a client that has connected to a previous address.
func (history AddressHistory) FilterChallenges(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if err := history.checkAddress(nodeproof.ParseDialedAddress(request.Header.Get(nodeproof.ChallengeHeader))); err != nil {
			writeError(writer, err)
			return
		}
		handler.ServeHTTP(writer, request)
	})
}
