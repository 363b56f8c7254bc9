package devnet

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// AuthorityName is the file, in the directory of a network with Spec.TLS, that verifies its gateways.
const AuthorityName = "ca.pem"

// signer is a certificate with its private key.
type signer struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// writeCertificates gives each gateway of nodes a certificate from a new authority. It discards the
// authority's key, so that nobody can issue another.
func writeCertificates(directory string, nodes []*plannedNode) error {
	authority, err := issueCertificate(filepath.Join(directory, AuthorityName), nil, &x509.Certificate{
		Subject: pkix.Name{CommonName: "Remint development CA"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign,
	})
	for _, node := range nodes {
		if err == nil && node.entry.Role == peer.Gateway {
			err = node.writeCertificate(authority)
		}
	}
	if err != nil {
		return fmt.Errorf("write TLS certificates: %w", err)
	}
	return nil
}

func (n *plannedNode) writeCertificate(authority *signer) error {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: n.entry.Name}, KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	if address := net.ParseIP(n.host.Address); address != nil {
		template.IPAddresses = []net.IP{address}
	} else {
		template.DNSNames = []string{n.host.Address}
	}
	config := &n.directory.Config
	config.TLSCertificateFile, config.TLSKeyFile = "tls-certificate.pem", "tls-key.pem"
	if err := os.MkdirAll(n.directory.Path, 0o700); err != nil {
		return err
	}
	issued, err := issueCertificate(n.directory.ResolvePath(config.TLSCertificateFile), authority, template)
	if err != nil {
		return err
	}
	key, err := x509.MarshalPKCS8PrivateKey(issued.key)
	return errors.Join(err, writePEM(n.directory.ResolvePath(config.TLSKeyFile), "PRIVATE KEY", key, 0o600))
}

// issueCertificate writes to path a certificate for a new key. Without an authority, it is self-signed.
func issueCertificate(path string, authority *signer, template *x509.Certificate) (*signer, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template.NotBefore, template.NotAfter = time.Now().AddDate(0, 0, -1), time.Now().AddDate(10, 0, 0)
	issued := &signer{template, key}
	if authority == nil {
		authority = issued
	}
	data, err := x509.CreateCertificate(rand.Reader, template, authority.certificate, key.Public(), authority.key)
	if err != nil {
		return nil, err
	}
	return issued, writePEM(path, "CERTIFICATE", data, 0o644)
}

func writePEM(path, blockType string, data []byte, mode os.FileMode) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data}), mode)
}
