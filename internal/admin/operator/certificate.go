package operator

import (
	"crypto/tls"

	"treecast/internal/admin/enrollment"
	"treecast/internal/format/roster"
)

// serviceCertificate is the join service's certificate for one signing key.
type serviceCertificate struct {
	tls.Certificate
	delegation roster.Delegation
}

// getCertificate follows a new signing key at once, because the next invitation refuses the old one. It reads
// the registry only if another process has changed that. It returns nil, which fails the handshake, after an error.
func (server *server) getCertificate() *tls.Certificate {
	operator := server.operator
	if isOutdated, _ := operator.isRolledBack(operator.loadedNetwork.Load().Revision); isOutdated {
		_, _ = operator.ReadNetwork() // The publisher reports an error.
	}
	network, cached := operator.loadedNetwork.Load(), server.certificate.Load()
	if cached == nil || cached.delegation != network.Delegation {
		certificate, err := enrollment.NewServiceCertificate(network.getSigner(), network.Addresses.Directory.Addr())
		if err != nil {
			server.Logger.Warn("cannot create the join service's certificate", "error", err)
			return nil
		}
		cached = &serviceCertificate{certificate, network.Delegation}
		server.certificate.Store(cached)
	}
	return &cached.Certificate
}
