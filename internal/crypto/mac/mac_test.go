package mac

import (
	"bytes"
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected tag is from Python's hmac module.
func TestTagIsTruncatedHMACOfKeyAndData(t *testing.T) {
	key, data := Key(bytes.Repeat([]byte{0x0b}, len(Key{}))), []byte("Hi There")
	authenticator := New(key)
	tag := authenticator.ComputeTag(data)
	require.Equal(t, "492ce020fe2534a5", hex.EncodeToString(tag[:]))
	require.True(t, authenticator.VerifyTag(data, tag))
	require.False(t, authenticator.VerifyTag(data[1:], tag))
	require.False(t, New(Key{}).VerifyTag(data, tag))
	require.Zero(t, testing.AllocsPerRun(10, func() { authenticator.VerifyTag(data, tag) }))
}
