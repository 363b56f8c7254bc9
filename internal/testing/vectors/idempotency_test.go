package vectors

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
)

func TestIdempotencyVectorsAreCurrent(t *testing.T) {
	nonces, distinctNonces := map[string]string{}, map[uint64]bool{}
	for _, key := range []string{
		"order-1", "Order-1", "order-1 ", "7", "007", "7.0", "0x7", "null", "\u00e9", "e\u0301", "\ufeffa", "a", "a\x00", "\ufffd", "注文🂡",
		strings.Repeat("k", client.MaxIdempotencyKeyBytes),
	} {
		nonce, err := client.DeriveNonce(key)
		require.NoError(t, err)
		nonces[key], distinctNonces[nonce] = strconv.FormatUint(nonce, 10), true
	}
	require.Len(t, distinctNonces, len(nonces))
	checkFile(t, "../../../sdk/testdata/idempotency_vectors.json", nonces)
}
