package storefront

import (
	"context"
	"fmt"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/ledger/replica"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/market/index"
	"github.com/remint/remint/internal/role/gateway"
)

const (
	// A list waits up to maxIndexWait for the index, so that it includes what a receipt just showed, and then fails.
	maxIndexWait      = 300 * time.Millisecond
	indexPollInterval = 2 * time.Millisecond
	// maxSweepWait is below the time after which clients take a gateway for silent.
	maxSweepWait = 500 * time.Millisecond
	// maxEmptyReads bounds the pages of the index, all of whose rows the state lacks, that one request skips.
	maxEmptyReads = 64
	// noHeight is the firstHeight of an answer that reads no block.
	noHeight = math.MaxUint64
)

// answerList is gateway.AnswerFromArchive for an answer from the index.
func answerList[T any](ctx context.Context, s *service, request connect.AnyRequest, firstHeight uint64, answer func(index.Lists) (*T, error)) (*connect.Response[T], error) {
	if err := s.backend.CheckCaughtUp(); err != nil {
		return nil, gateway.ConvertError(err)
	}
	sealedHeight := s.backend.GetSealedHeight()
	s.waitForIndex(sealedHeight)
	return gateway.AnswerFromArchive(ctx, s.backend, request, firstHeight, func() (*T, error) {
		lists, err := s.openLists(sealedHeight)
		if err != nil {
			return nil, err
		}
		response, err := answer(lists)
		if anchored, isAnchored := request.Any().(remintv1.AnchoredRequest); isAnchored && err == nil && anchored.GetAncestry() != nil {
			err = s.backend.AnchorResponse(any(response).(remintv1.AnchoredResponse), anchored.GetAncestry().KnownHeight)
		}
		return response, err
	})
}

func (s *service) waitForIndex(height uint64) {
	for deadline := time.Now().Add(maxIndexWait); s.index.OpenLists().Height < height && time.Now().Before(deadline); {
		time.Sleep(indexPollInterval)
	}
}

// openLists returns an error unless the lists include sealedHeight.
func (s *service) openLists(sealedHeight uint64) (index.Lists, error) {
	lists := s.index.OpenLists()
	if lists.Height < sealedHeight {
		return lists, fmt.Errorf("%w: indexed_height=%d is below sealed_height=%d", replica.ErrIndexLagging, lists.Height, sealedHeight)
	}
	// After a crash, the index may be ahead of the archive.
	lists.Height = min(lists.Height, s.backend.GetSealedHeight())
	return lists, nil
}

// readNonEmptyPage calls readPage until that needs no further read. It needs one if it has no row before the end of its list.
func readNonEmptyPage(ctx context.Context, readPage func() (needsRead bool, _ error)) error {
	for range maxEmptyReads {
		if needsRead, err := readPage(); err != nil || !needsRead {
			return err
		}
		if err := gateway.YieldWorkSlot(ctx); err != nil {
			return err
		}
	}
	return fmt.Errorf("%w: %d pages of it had no row of the state", replica.ErrIndexLagging, maxEmptyReads)
}

func (s *service) ListListings(ctx context.Context, request *connect.Request[remintv1.ListListingsRequest]) (*connect.Response[remintv1.ListListingsResponse], error) {
	var first index.Listing
	limit, err := parsePage(request.Msg.Page, &first.Price, &first.Serial)
	if err != nil {
		return nil, err
	}
	// Otherwise the buyers of a floor would each read the rows that the sweep is about to delete.
	waitCtx, cancel := context.WithTimeout(ctx, maxSweepWait)
	defer cancel()
	s.index.WaitForListings(waitCtx, request.Msg.Drop)
	return answerList(ctx, s, request, noHeight, func(lists index.Lists) (*remintv1.ListListingsResponse, error) {
		response := &remintv1.ListListingsResponse{IndexedHeight: lists.Height}
		scan := orderScan{limit: limit, rowCount: limit}
		defer func(start index.Listing) {
			if scan.needsSweep() {
				lists.SweepListings(request.Msg.Drop, start)
			}
		}(first)
		return response, readNonEmptyPage(ctx, func() (needsRead bool, err error) {
			listings, err := lists.ListListings(request.Msg.Drop, first, scan.rowCount+1)
			if err != nil {
				return false, err
			}
			listings, response.NextCursor = splitPage(listings, scan.rowCount, func(next index.Listing) string {
				first = next
				return formatCursor(next.Price, next.Serial)
			})
			items := make([]market.ItemID, len(listings))
			for offset, listing := range listings {
				items[offset] = market.ItemID{Drop: request.Msg.Drop, Serial: listing.Serial}
			}
			response.Height, response.Items, err = s.readItemRows(ctx, items, nil, request.Msg.WithProofs,
				func(offset int, item market.Item) bool {
					return item.Listed && item.Price == listings[offset].Price
				})
			scan.endedCount = len(items) - len(response.Items)
			if count := min(countFittingRows(response.Items), limit); count < len(response.Items) {
				next := response.Items[count]
				response.Items, response.NextCursor = response.Items[:count], formatCursor(next.GetPrice(), next.Serial)
				return false, err
			}
			switch {
			case err != nil || response.NextCursor == "":
				return false, err
			case len(response.Items) > 0:
				first = listings[0]
				return len(response.Items) < limit && scan.widenRead(), nil
			case scan.skipRead():
				response.SkippedItem, err = s.proveSkippedListing(request.Msg.Drop, listings[len(listings)-1], response.Height)
			}
			return response.SkippedItem == nil, err
		})
	})
}

// proveSkippedListing returns the row of listing, or nil if the item's record at height no longer has it.
func (s *service) proveSkippedListing(drop uint64, listing index.Listing, height uint64) (*remintv1.ItemRow, error) {
	_, values, err := s.backend.ReadValues([]state.Key{market.MakeItemKey(drop, listing.Serial)}, &height)
	if err != nil {
		return nil, err
	}
	// readItemRows has reported an invalid record.
	if item, _ := market.DecodeItem(values[0].Value); item.Listed && item.Price == listing.Price {
		return &remintv1.ItemRow{Drop: drop, Serial: listing.Serial, Owner: item.Owner, Proof: values[0].Proof}, nil
	}
	return nil, nil
}

func (s *service) ListDrops(ctx context.Context, request *connect.Request[remintv1.ListDropsRequest]) (*connect.Response[remintv1.ListDropsResponse], error) {
	var first uint64
	limit, err := parsePage(request.Msg.Page, &first)
	if err != nil {
		return nil, err
	}
	return answerList(ctx, s, request, noHeight, func(lists index.Lists) (*remintv1.ListDropsResponse, error) {
		drops, err := lists.ListDrops(first, limit+1)
		response := &remintv1.ListDropsResponse{IndexedHeight: lists.Height}
		response.Drops, response.NextCursor = splitPage(drops, limit, formatNumber)
		return response, err
	})
}

// countFittingRows returns the number of rows with which a page reaches maxPageBytes, or that of all.
func countFittingRows(rows []*remintv1.ItemRow) (count int) {
	for byteCount := 0; count < len(rows) && byteCount < maxPageBytes; count++ {
		byteCount += proto.Size(rows[count])
	}
	return count
}

func makeItemKeys(items []market.ItemID) []state.Key {
	keys := make([]state.Key, len(items))
	for offset, item := range items {
		keys[offset] = market.MakeItemKey(item.Drop, item.Serial)
	}
	return keys
}

// readItemRows returns the items that isCurrent accepts at requestedHeight or else the latest sealed one, which it also
// returns. A lagging index can therefore omit a row, but cannot return an outdated one.
func (s *service) readItemRows(
	ctx context.Context, items []market.ItemID, requestedHeight *uint64, withProofs bool, isCurrent func(offset int, item market.Item) bool,
) (height uint64, rows []*remintv1.ItemRow, err error) {
	keys := makeItemKeys(items)
	height, values, err := s.backend.ReadRequestValues(ctx, keys, requestedHeight)
	if err != nil {
		return 0, nil, err
	}
	references, err := s.backend.ReadReferences(ctx, keys, values, height)
	if err != nil {
		return 0, nil, err
	}
	getTimeMs := sync.OnceValue(func() (timeMs uint64) {
		timeMs, err = s.backend.GetBlockTimeMs(height)
		return timeMs
	})
	for offset, value := range values {
		item, decodeErr := readItem(keys[offset], value.Value, references, getTimeMs)
		if decodeErr != nil && market.HasItem(value.Value) {
			return 0, nil, s.backend.ReportInvalidRecord(keys[offset], decodeErr)
		}
		if decodeErr != nil || !isCurrent(offset, item.Item) {
			continue
		}
		row := &remintv1.ItemRow{Drop: items[offset].Drop, Serial: items[offset].Serial, Owner: item.Owner, EndTimeMs: uint64(item.End), Lock: item.Lock.String()}
		if item.Listed {
			row.Price = &item.Price
		}
		if withProofs {
			row.Proof, row.ReferenceProofs = value.Proof, references.AppendProofs(nil, keys[offset], value.Value)
		}
		rows = append(rows, row)
	}
	return height, rows, err
}
