package devnet

import (
	"fmt"
	"os"
	"path/filepath"

	"treecast/internal/format/keys"
	"treecast/internal/format/roster"
	"treecast/internal/host/conversation"
)

// writeNameCertificate stands in for the operator's service, which a devnet lacks.
func writeNameCertificate(directory string, operator keys.OperatorPrivate, members *roster.Roster, index int) error {
	identity := members.Member(roster.Index(index)).Keys.Identity
	certificate, err := roster.CertifyName(operator.DeriveSigningKey(), roster.Index(index), identity, fmt.Sprintf("devnet node %d", index))
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(getNodeDirectory(directory, index), keyFileName+conversation.CertificateFileSuffix), certificate, 0o600)
}
