package deviceserver

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"treecast/client"
	"treecast/internal/host/config"
	"treecast/internal/host/diskio"
)

const (
	generatedFileName = "https.pem"
	// generatedLifetime is within the 825 days that Apple's systems accept.
	generatedLifetime = 800 * 24 * time.Hour
	// reloadInterval bounds the time until a renewed file is in use.
	reloadInterval = time.Minute
)

// certificateSource has the certificate from the configured files, or else a generated one, which lasts until it expires or the host changes.
type certificateSource struct {
	settings  config.HTTPS
	directory string
	logger    *slog.Logger

	mutex    sync.Mutex
	current  *tls.Certificate
	loadTime time.Time
}

// isGenerated is false for a nil source.
func (source *certificateSource) isGenerated() bool {
	return source != nil && source.settings.KeyFile == ""
}

// getCertificate keeps the earlier certificate if a reload fails, as between the renewals of the two files.
func (source *certificateSource) getCertificate(now time.Time) *tls.Certificate {
	source.mutex.Lock()
	defer source.mutex.Unlock()
	if now.Sub(source.loadTime) >= reloadInterval {
		if err := source.loadCertificate(now); err != nil {
			source.logger.Warn("the HTTPS listener keeps its earlier certificate", "error", err)
		}
	}
	return source.current
}

func (source *certificateSource) getDigests() client.CertificateDigests {
	chain := source.getCertificate(time.Now()).Certificate
	return client.CertificateDigests{Server: fmt.Sprintf("%x", sha256.Sum256(chain[0])), Authority: fmt.Sprintf("%x", sha256.Sum256(chain[1]))}
}

func (source *certificateSource) loadCertificate(now time.Time) (err error) {
	var loaded tls.Certificate
	if source.loadTime = now; source.isGenerated() {
		loaded, err = source.loadGenerated(now)
	} else {
		loaded, err = tls.LoadX509KeyPair(source.settings.CertificateFile, source.settings.KeyFile)
	}
	if err == nil {
		source.current = &loaded
	}
	return err
}

func (source *certificateSource) loadGenerated(now time.Time) (tls.Certificate, error) {
	path, hostName := filepath.Join(source.directory, generatedFileName), (&url.URL{Host: source.settings.GetHost()}).Hostname()
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return tls.Certificate{}, err
	}
	stored, err := tls.X509KeyPair(text, text)
	if err == nil && len(stored.Certificate) == 2 && stored.Leaf.VerifyHostname(hostName) == nil && now.Before(stored.Leaf.NotAfter) {
		return stored, nil
	}
	if text, err = generateCertificate(hostName, now); err == nil {
		err = errors.Join(diskio.CreateDirectory(source.directory), diskio.WriteFileAtomically(path, text, config.SecretFileMode))
	}
	if err != nil {
		return tls.Certificate{}, err
	}
	source.logger.Info("the HTTPS listener has a new certificate, which browsers must trust", "host", hostName)
	return tls.X509KeyPair(text, text)
}

// generateCertificate returns, in PEM, a certificate for hostName, its authority's and its key. A phone can trust only an authority.
// That one's key is never stored, so not even a seized desk can sign for another host.
func generateCertificate(hostName string, now time.Time) ([]byte, error) {
	authorityKey, authorityErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	serverKey, serverErr := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err := errors.Join(authorityErr, serverErr); err != nil {
		return nil, err
	}
	start := now.Add(-24 * time.Hour)
	authority := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Treecast desk " + rand.Text()[:8]}, NotBefore: start, NotAfter: start.Add(generatedLifetime),
		BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	server := &x509.Certificate{
		Subject: pkix.Name{CommonName: "Treecast"}, NotBefore: authority.NotBefore, NotAfter: authority.NotAfter,
		BasicConstraintsValid: true, KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if ip := net.ParseIP(hostName); ip != nil {
		server.IPAddresses = []net.IP{ip}
	} else {
		server.DNSNames = []string{hostName}
	}
	authorityDER, err := x509.CreateCertificate(rand.Reader, authority, authority, authorityKey.Public(), authorityKey)
	if err == nil {
		authority, err = x509.ParseCertificate(authorityDER) // It now has the key identifier, which strict clients need in the server's.
	}
	if err != nil {
		return nil, err
	}
	serverDER, serverErr := x509.CreateCertificate(rand.Reader, server, authority, serverKey.Public(), authorityKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(serverKey)
	encode := func(blockType string, content []byte) []byte {
		return pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content})
	}
	return slices.Concat(encode("CERTIFICATE", serverDER), encode("CERTIFICATE", authorityDER), encode("PRIVATE KEY", keyDER)), errors.Join(serverErr, keyErr)
}
