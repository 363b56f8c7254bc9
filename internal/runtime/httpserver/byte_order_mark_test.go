package httpserver

import (
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyPairMayHaveByteOrderMarks(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	writeFile := func(kind string, content []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		require.NoError(t, os.WriteFile(path, append([]byte("\uFEFF"), pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content})...), 0o600))
		return path
	}
	pair, err := readKeyPair(writeFile("CERTIFICATE", server.Certificate().Raw), writeFile("PRIVATE KEY", key))
	require.NoError(t, err)
	require.True(t, pair.Leaf.Equal(server.Certificate()))
}
