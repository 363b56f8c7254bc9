package client_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/crypto/merkle"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/testing/ledgertest"
	"github.com/remint/remint/internal/testing/simulation"
	"github.com/remint/remint/internal/wire"
)

// makeLargeBlock returns a genesis file and the encoding of its sealed height 1, with about 1 MiB of writes per chunk.
func makeLargeBlock(t *testing.T, chunkCount int) (genesisFile, encoding []byte) {
	chain, err := chaintest.New(simulation.NewWorld(1, simulation.Options{}), func(*protocol.Genesis) {})
	require.NoError(t, err)
	genesisFile, err = json.Marshal(&chain.Committee.Genesis)
	require.NoError(t, err)
	var effects protocol.ChunkEffects
	for index := range 1024 {
		key := protocol.StateKey{1, byte(index >> 8), byte(index)}
		effects.Writes = append(effects.Writes, protocol.Write{Key: key, Value: make([]byte, protocol.MaxStateValueBytes)})
	}
	chunk := protocol.Chunk{
		BatchesHash: protocol.NewChunkRange(effects.Trim, nil).ComputeHash(), OutcomesRoot: merkle.ComputeRoot(nil),
		WritesRoot: merkle.ComputeRoot(protocol.HashWrites(effects.Writes)),
	}
	block, parent := chain.MakeBlock(&chain.GetTip().Header, nil), chain.GetSeal().Header
	sealed := protocol.SealedBlock{Block: *block, Effects: slices.Repeat([]protocol.ChunkEffects{effects}, chunkCount)}
	result := protocol.NewResult(&parent, &block.Header, nil, slices.Repeat([]protocol.Chunk{chunk}, chunkCount))
	sealed.Record.Approved.Result = result
	sealed.Record.Signature = chain.SignByThreshold(chain.Committee.Statements().EncodeSeal(result.Header.ComputeID()))
	return genesisFile, wire.Encode(&sealed)
}

// streamFirstBlock runs StreamBlocks for height 1 against handler.
func streamFirstBlock(ctx context.Context, t *testing.T, genesisFile []byte, handler http.Handler, visit func(*client.SealedBlock) error) error {
	server := ledgertest.NewServer(handler)
	server.Start()
	defer server.Close()
	c, err := client.New(genesisFile, client.Config{Gateways: []string{server.URL}, SilenceTimeout: time.Minute})
	require.NoError(t, err)
	defer c.Close()
	return c.StreamBlocks(ctx, client.BlockRange{FromHeight: 1, ToHeight: 1}, visit)
}

func TestBlockStreamDeliversALargeBlock(t *testing.T) {
	genesisFile, encoding := makeLargeBlock(t, 40)
	message := encodeField(1, encoding)
	body := append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
	var visited []byte
	require.NoError(t, streamFirstBlock(makeContext(t), t, genesisFile, serveBytes(http.StatusOK, "application/connect+proto", body),
		func(block *client.SealedBlock) error {
			visited = wire.Encode(block)
			return nil
		}))
	require.True(t, bytes.Equal(encoding, visited))
}

func TestBlockStreamRejectsAForgedBlockBeforeItsEnd(t *testing.T) {
	const claimedBytes, pieceCount, pieceBytes = 1 << 30, 64, 1 << 20
	genesisFile, encoding := makeLargeBlock(t, 8)
	fieldPrefix := protowire.AppendVarint(protowire.AppendTag(nil, 1, protowire.BytesType), claimedBytes-6)
	for name, prefix := range map[string][]byte{
		"no block":                     nil,
		"forged head":                  fieldPrefix,
		"forged chunk of a true head":  slices.Concat(fieldPrefix, encoding[:len(encoding)/3]),
		"bytes after a complete block": slices.Concat(fieldPrefix, encoding),
	} {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithCancel(makeContext(t))
			defer cancel()
			handler := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Content-Type", "application/connect+proto")
				_, err := writer.Write(append(binary.BigEndian.AppendUint32([]byte{0}, claimedBytes), prefix...))
				for index := 0; err == nil && index < pieceCount; index++ {
					_, err = writer.Write(make([]byte, pieceBytes))
				}
				if err == nil {
					t.Errorf("the client accepted %d forged bytes", pieceCount*pieceBytes)
					cancel()
				}
			})
			require.ErrorIs(t, streamFirstBlock(ctx, t, genesisFile, handler, nil), client.ErrInvalidProof)
		})
	}
}
