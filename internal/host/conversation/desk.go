package conversation

import (
	"context"
	"crypto/ed25519"
	"errors"
	"os"

	"treecast/client"
	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
)

// CertificateFileSuffix follows the path of key_file in that of the desk's roster.NameCertificate.
const CertificateFileSuffix = ".name"

// Desk is the member that a Log belongs to.
type Desk struct {
	// GetRoster returns the roster in force.
	GetRoster       func() *roster.Roster
	Identity        ed25519.PrivateKey
	CertificateFile string
	// FetchCertificate asks the operator's service. It is nil if the network has none.
	FetchCertificate func(context.Context) ([]byte, error)
}

func (desk Desk) parseCertificate(encoded []byte) (roster.NameCertificate, error) {
	certificate, err := roster.ParseNameCertificate(encoded)
	if _, identity, isValid := certificate.Verify(desk.GetRoster()); err != nil || !isValid || identity != keys.IdentityPublic(desk.Identity[ed25519.SeedSize:]) {
		return certificate, errors.New("none is valid under the roster in force")
	}
	return certificate, nil
}

// loadCertificate asks the operator only if the stored certificate is invalid, because the request shows that the desk is about to sign a question or a feed.
func (desk Desk) loadCertificate(ctx context.Context) (roster.NameCertificate, error) {
	encoded, _ := os.ReadFile(desk.CertificateFile) // An unreadable file is an invalid certificate.
	certificate, err := desk.parseCertificate(encoded)
	if err != nil && desk.FetchCertificate != nil {
		if encoded, err = desk.FetchCertificate(ctx); err == nil {
			_ = os.WriteFile(desk.CertificateFile, encoded, 0o600) // The file is a cache.
			certificate, err = desk.parseCertificate(encoded)
		}
	}
	if err == nil {
		return certificate, nil
	}
	code := client.CodeBusy
	if desk.FetchCertificate == nil {
		code = client.CodeInvalidRequest
	}
	return certificate, newError(code, "a signed message needs the operator's certificate of this desk's name: %v", err)
}
