package httpserver

import (
	"crypto/ecdh"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/mlkem"
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

// BenchmarkHandshakeCryptography measures the public-key operations of a server in one handshake with a browser.
func BenchmarkHandshakeCryptography(b *testing.B) {
	b.Run("X25519", func(b *testing.B) {
		clientKey, err := ecdh.X25519().GenerateKey(rand.Reader)
		require.NoError(b, err)
		for b.Loop() {
			serverKey, err := ecdh.X25519().GenerateKey(rand.Reader)
			require.NoError(b, err)
			_, err = serverKey.ECDH(clientKey.PublicKey())
			require.NoError(b, err)
		}
	})
	b.Run("ML-KEM-768", func(b *testing.B) {
		clientKey, err := mlkem.GenerateKey768()
		require.NoError(b, err)
		keyShare := clientKey.EncapsulationKey().Bytes()
		for b.Loop() {
			key, err := mlkem.NewEncapsulationKey768(keyShare)
			require.NoError(b, err)
			key.Encapsulate()
		}
	})
	b.Run("ECDSA-P-256", func(b *testing.B) {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(b, err)
		for b.Loop() {
			_, err := ecdsa.SignASN1(rand.Reader, key, make([]byte, 32))
			require.NoError(b, err)
		}
	})
}
