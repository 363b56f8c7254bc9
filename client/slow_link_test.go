package client_test

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/ledgertest"
)

// A download has 8 times slowSilenceTimeout, which is 1.6 s.
const slowSilenceTimeout, pieceInterval = 200 * time.Millisecond, 100 * time.Millisecond

// startSlowGateway answers every request with body, of which it sends pieceBytes in each pieceInterval.
func startSlowGateway(t *testing.T, body []byte, pieceBytes int) string {
	server := ledgertest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", request.Header.Get("Content-Type"))
		for piece := range slices.Chunk(body, pieceBytes) {
			if _, err := writer.Write(piece); err != nil || http.NewResponseController(writer).Flush() != nil {
				return
			}
			time.Sleep(pieceInterval)
		}
	}))
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func openShortTimeoutClient(t *testing.T, genesisFile []byte, gateways ...string) *client.Client {
	c, err := client.New(genesisFile, client.Config{Gateways: gateways, PreferredCount: 1, SilenceTimeout: slowSilenceTimeout})
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func TestDownloadsOverASlowLink(t *testing.T) {
	const pieceBytes = 128 << 10
	genesisFile, encoding := makeLargeBlock(t, 3)
	message := encodeField(1, encoding)
	stream := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	streamBlock := func(t *testing.T, gateway string) error {
		return openShortTimeoutClient(t, genesisFile, gateway).StreamBlocks(makeContext(t), client.BlockRange{FromHeight: 1, ToHeight: 1},
			func(*client.SealedBlock) error { return nil })
	}
	t.Run("block", func(t *testing.T) {
		t.Parallel()
		require.NoError(t, streamBlock(t, startSlowGateway(t, stream, pieceBytes)))
	})
	t.Run("chunk data", func(t *testing.T) {
		t.Parallel()
		var block client.SealedBlock
		block.Record.Approved.Result.Chunks = []protocol.Chunk{{DataHash: protocol.HashChunkData(encoding)}}
		data, err := openShortTimeoutClient(t, genesisFile, startSlowGateway(t, message, pieceBytes)).GetChunkData(makeContext(t), &block, 0)
		require.NoError(t, err)
		require.True(t, bytes.Equal(encoding, data))
	})
	t.Run("below the minimum rate", func(t *testing.T) {
		t.Parallel()
		require.ErrorContains(t, streamBlock(t, startSlowGateway(t, stream, 100)), "no response within the silence timeout")
	})
}
