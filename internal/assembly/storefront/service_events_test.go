package storefront

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/runtime/cache"
)

func TestEventStreamBuildsOnlyWhatItHasReserved(t *testing.T) {
	const height, chunkCount, chunkEventCount = 5, 40, 100
	s := &service{
		chunks:      cache.NewGenerational[protocol.Location, func() (*eventChunk, error)](chunkGenerationSize),
		chunkCounts: cache.NewGenerational[uint64, func() (int, error)](chunkGenerationSize),
	}
	_, _ = cache.LoadValue(s.chunkCounts, height, func() (int, error) { return chunkCount, nil })
	var expected, received []string
	for chunkIndex := range chunkCount {
		chunk := &eventChunk{location: protocol.Location{Height: height, ChunkIndex: chunkIndex}}
		for index := range chunkEventCount {
			event := market.Event{Index: index, Raw: make([]byte, 100+index%7*1000), Operation: market.Operation{Kind: market.Transfer}}
			chunk.events, expected = append(chunk.events, event), append(expected, chunk.getLocation(&event).FormatCursor())
		}
		_, _ = cache.LoadValue(s.chunks, chunk.location, func() (*eventChunk, error) { return chunk, nil })
	}
	for cursor := protocol.MakeEndLocation(height - 1); cursor != protocol.MakeEndLocation(height); {
		batch := eventBatch{cursor: cursor}
		require.NoError(t, s.readEvents(t.Context(), &remintv1.StreamEventsRequest{}, &batch))
		require.LessOrEqual(t, proto.Size(&remintv1.StreamEventsResponse{Events: batch.events}), reservedBatchBytes)
		require.True(t, cursor.IsBefore(batch.cursor))
		for _, event := range batch.events {
			received = append(received, event.Cursor)
		}
		cursor = batch.cursor
	}
	require.Equal(t, expected, received)
}
