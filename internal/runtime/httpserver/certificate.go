package httpserver

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/fileio"
)

// reloadInterval is how often the files of a certificate are read again.
const reloadInterval = 5 * time.Second

// certificateSource holds the latest valid content of a certificate file and its key file.
type certificateSource struct {
	certificateFile, keyFile string
	logger                   *slog.Logger
	current                  atomic.Pointer[tls.Certificate]
}

func newCertificateSource(certificateFile, keyFile string, logger *slog.Logger) (*certificateSource, error) {
	s := &certificateSource{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	return s, s.loadFiles()
}

func (s *certificateSource) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.current.Load(), nil
}

// readKeyPair is tls.LoadX509KeyPair for files that may have a byte order mark.
func readKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, certificateErr := fileio.ReadPEM(certificateFile)
	key, keyErr := fileio.ReadPEM(keyFile)
	if err := cmp.Or(certificateErr, keyErr); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

func (s *certificateSource) loadFiles() error {
	loaded, err := readKeyPair(s.certificateFile, s.keyFile)
	if err != nil {
		return fmt.Errorf("load tls_certificate_file=%s and tls_key_file=%s: %w", s.certificateFile, s.keyFile, err)
	}
	if previous := s.current.Load(); previous == nil || !slices.EqualFunc(previous.Certificate, loaded.Certificate, bytes.Equal) {
		s.current.Store(&loaded)
		s.logger.Info("loaded the TLS certificate", "expiry", loaded.Leaf.NotAfter, "key_algorithm", loaded.Leaf.PublicKeyAlgorithm.String())
	}
	return nil
}

// watchFiles reloads the files until ctx ends. A renewal replaces them one after the other, so a failure
// keeps the current certificate.
func (s *certificateSource) watchFiles(ctx context.Context) {
	hasFailed := false
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(reloadInterval):
		}
		err := s.loadFiles()
		if err != nil && !hasFailed {
			s.logger.Warn("keeping the previous TLS certificate", "error", err.Error())
		}
		hasFailed = err != nil
	}
}
