package gateway

import (
	"cmp"
	"context"
	"strconv"
	"sync"
	"time"

	"connectrpc.com/connect"

	remintv1 "github.com/remint/remint/api/remint/v1"
	"github.com/remint/remint/internal/protocol"
)

// KeepAliveInterval is the longest silence on a stream, from which a client detects a dead
// gateway.
const KeepAliveInterval = 500 * time.Millisecond

// updateQueue passes updates from the loop to a stream without blocking. The submission's size
// bounds it.
type updateQueue struct {
	mutex   sync.Mutex
	updates []Update
	wake    chan struct{}
}

func (q *updateQueue) addUpdates(updates []Update) {
	q.mutex.Lock()
	if q.updates == nil {
		q.updates = updates
	} else {
		q.updates = append(q.updates, updates...)
	}
	q.mutex.Unlock()
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

func (q *updateQueue) takeUpdates() (updates []Update) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	updates, q.updates = q.updates, nil
	return updates
}

func (s *service) Submit(ctx context.Context, request *connect.Request[remintv1.SubmitRequest], stream *connect.ServerStream[remintv1.SubmitResponse]) error {
	client, count := identifyClient(request.Peer().Addr), len(request.Msg.Transactions)
	retryAge, err := parseRetryAge(request.Header().Get(remintv1.RetryAgeHeader))
	if err != nil {
		return err
	}
	release, err := s.acquireItems(client, "transactions", count)
	if err != nil {
		return err
	}
	defer release()
	queue := &updateQueue{wake: make(chan struct{}, 1)}
	transactions, deliver := mergeCopies(request.Msg.Transactions, queue.addUpdates)
	if s.needsPrefilter(client, s.gateway.env.Now()) {
		deliverMerged := deliver
		remaining, err := s.prefilter(ctx, client, transactions, deliverMerged)
		if err != nil {
			return err
		}
		for offset, index := range remaining {
			transactions[offset] = transactions[index]
		}
		transactions, deliver = transactions[:len(remaining)], func(updates []Update) {
			for offset := range updates {
				updates[offset].Index = remaining[updates[offset].Index]
			}
			deliverMerged(updates)
		}
		if len(remaining) == 0 {
			return s.streamUpdates(ctx, stream, queue, count)
		}
	}
	// Posted callbacks run in order, so cancel is set before it is called.
	var cancel func()
	s.gateway.env.Post(func() { cancel = s.gateway.intake.submitWithAge(client, transactions, retryAge, deliver) })
	if err = s.streamUpdates(ctx, stream, queue, count); err != nil {
		s.gateway.env.Post(func() { cancel() })
	}
	return err
}

// mergeCopies returns the distinct transactions of a request, and a function that passes the update of each to deliver
// for all of its indexes in the request. Separate answers could refuse a transaction that the same request has ordered.
func mergeCopies(request [][]byte, deliver func([]Update)) (distinct []protocol.RawTransaction, _ func([]Update)) {
	distinctIndexes := make(map[string]int, len(request))
	requestIndexes := make([][]int, 0, len(request))
	for requestIndex, raw := range request {
		// The admission queue outlives the request and counts no bytes. An empty element is as malformed as a long one.
		if len(raw) > protocol.MaxTransactionBytes {
			raw = nil
		}
		index, found := distinctIndexes[string(raw)]
		if !found {
			index = len(distinct)
			distinctIndexes[string(raw)], distinct, requestIndexes = index, append(distinct, raw), append(requestIndexes, nil)
		}
		requestIndexes[index] = append(requestIndexes[index], requestIndex)
	}
	if len(distinct) == len(request) {
		return distinct, deliver
	}
	return distinct, func(updates []Update) {
		var copies []Update
		for _, update := range updates {
			for _, update.Index = range requestIndexes[update.Index] {
				copies = append(copies, update)
			}
		}
		deliver(copies)
	}
}

// parseRetryAge returns 0 if text, the value of remintv1.RetryAgeHeader, is empty.
func parseRetryAge(text string) (time.Duration, error) {
	ageMs, err := strconv.ParseUint(cmp.Or(text, "0"), 10, 40)
	if err != nil {
		return 0, newError(connect.CodeInvalidArgument,
			"the header %s is %.32q, expected a number of milliseconds below 2^40", remintv1.RetryAgeHeader, text)
	}
	return time.Duration(ageMs) * time.Millisecond, nil
}

// streamUpdates sends count updates as they arrive, and the gateway's progress at once and in between.
func (s *service) streamUpdates(ctx context.Context, stream *connect.ServerStream[remintv1.SubmitResponse], queue *updateQueue, count int) error {
	keepAlive := time.NewTimer(KeepAliveInterval)
	defer keepAlive.Stop()
	var updates []Update
	for {
		getResponseMeter(ctx).writer.isEnding = len(updates) == count
		err := stream.Send(convertUpdates(updates, s.gateway.getProgress(), s.gateway.storefront.GetCodeName))
		if err != nil {
			return err
		}
		if count -= len(updates); count == 0 {
			return nil
		}
		keepAlive.Reset(KeepAliveInterval)
		select {
		case <-queue.wake:
		case <-keepAlive.C:
		case <-ctx.Done():
			return ctx.Err()
		}
		updates = queue.takeUpdates()
	}
}

// convertUpdates returns the message with updates and progress. A client takes a skip code to hold at that
// height, so a conditional one from a lower height becomes a temporary refusal.
func convertUpdates(updates []Update, progress *remintv1.Progress, getCodeName CodeNamer) *remintv1.SubmitResponse {
	response := &remintv1.SubmitResponse{Updates: make([]*remintv1.TransactionUpdate, len(updates)), Progress: progress}
	for index := range updates {
		update := &updates[index]
		converted := &remintv1.TransactionUpdate{Index: uint32(update.Index)}
		if update.isConditional && update.Height < progress.GetHeight() {
			update = &Update{Refusal: RefusalOverloaded, RetryDelay: minRetryDelay}
		}
		if update.Receipt != nil {
			converted.Update = &remintv1.TransactionUpdate_Outcome{Outcome: ConvertOutcome(update, getCodeName)}
		} else {
			converted.Update = &remintv1.TransactionUpdate_Refusal{
				Refusal: &remintv1.Refusal{Code: update.Refusal, RetryDelayMs: uint32(update.RetryDelay.Milliseconds())},
			}
		}
		response.Updates[index] = converted
	}
	return response
}

// ConvertOutcome returns the message of an update with an outcome.
func ConvertOutcome(update *Update, getCodeName CodeNamer) *remintv1.SealedOutcome {
	return &remintv1.SealedOutcome{
		Receipt: update.Receipt, Status: string(update.Outcome.Reason.Status()),
		Code:   getCodeName(update.Outcome.Reason),
		Height: update.Height, Allocated: update.Outcome.Allocated,
	}
}

func (s *service) GetReceipt(ctx context.Context, request *connect.Request[remintv1.GetReceiptRequest]) (*connect.Response[remintv1.GetReceiptResponse], error) {
	id, err := ParseTransactionID(request.Msg.TransactionId)
	if err != nil {
		return nil, err
	}
	client := IdentifyCaller(request)
	work := s.newRunningWork(client, s.selectWorkClass(1))
	work.clientSlots = s.gateway.clients.getClientLimits(client).receiptSlots
	var update Update
	err = work.runWork(ctx, func() (err error) {
		update, err = s.gateway.FindReceipt(id)
		return err
	})
	if err != nil {
		return nil, ConvertError(err)
	}
	return connect.NewResponse(&remintv1.GetReceiptResponse{Outcome: ConvertOutcome(&update, s.gateway.storefront.GetCodeName)}), nil
}

// ParseTransactionID returns the ID in data, or an invalid_argument error.
func ParseTransactionID(data []byte) (id protocol.Hash, err error) {
	if len(data) != len(id) {
		return id, newError(connect.CodeInvalidArgument, "transaction_id has %d bytes, expected %d (base64 in JSON)", len(data), len(id))
	}
	return protocol.Hash(data), nil
}
