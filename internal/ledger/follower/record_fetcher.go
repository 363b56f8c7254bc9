package follower

import (
	"slices"

	"github.com/remint/remint/internal/ledger/heights"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// RecordFetcherConfig holds the dependencies of a RecordFetcher. The callbacks run on the event loop.
type RecordFetcherConfig struct {
	Committee *protocol.Committee
	// SourceRoles holds the roles of the nodes that are asked.
	SourceRoles []peer.Role
	// MaxOpenRequests is the number of latest unanswered requests whose replies are accepted.
	MaxOpenRequests int
	// SelectHeights returns the heights that the owner can use of a reply that starts at firstHeight.
	SelectHeights func(firstHeight uint64) heights.Range
	// OnVerified receives the valid records of a reply, which are consecutive from the first selected
	// height. err is not nil if the next one was invalid, which proves that sender is faulty.
	OnVerified func(sender peer.ID, records []*protocol.SealRecord, err error)
}

// RecordFetcher requests seal records that no subscription delivers, and verifies their seals and their
// evidence. It verifies one reply at a time, and none that it did not request. Its owner selects the
// sources and repeats the requests.
type RecordFetcher struct {
	env    node.Env
	config RecordFetcherConfig
	// openRequests holds the source of each unanswered request, oldest first.
	openRequests []peer.ID
	isVerifying  bool
}

// NewRecordFetcher registers the handler of the replies.
func NewRecordFetcher(env node.Env, config RecordFetcherConfig) *RecordFetcher {
	f := &RecordFetcher{env: env, config: config}
	node.Handle(env, f.handleReply, config.SourceRoles...)
	return f
}

// SendRequest asks source for the records from fromHeight on.
func (f *RecordFetcher) SendRequest(source peer.ID, fromHeight uint64) {
	f.openRequests = append(f.openRequests[max(len(f.openRequests)+1-f.config.MaxOpenRequests, 0):], source)
	f.env.Send(&protocol.SealRequest{FromHeight: fromHeight}, source)
}

// IsVerifying reports whether a call of OnVerified is pending. Replies are dropped until then.
func (f *RecordFetcher) IsVerifying() bool { return f.isVerifying }

func (f *RecordFetcher) handleReply(sender peer.ID, reply *protocol.SealRecords) {
	requestIndex := slices.Index(f.openRequests, sender)
	if f.isVerifying || requestIndex < 0 || len(reply.Records) == 0 {
		return
	}
	records := selectConsecutiveRecords(reply.Records, f.config.SelectHeights(reply.Records[0].Approved.Result.Header.Height))
	if len(records) == 0 {
		// It may answer an earlier request, with the reply to the open one still to come.
		return
	}
	f.openRequests = slices.Delete(f.openRequests, requestIndex, requestIndex+1)
	f.isVerifying = true
	errs := make([]error, len(records))
	f.env.Go(func() {
		parallel.ForEach(len(records), func(index int) { errs[index] = f.config.Committee.Signatures().VerifyRecord(records[index]) })
	}, func() {
		f.isVerifying = false
		if index := slices.IndexFunc(errs, func(err error) bool { return err != nil }); index >= 0 {
			f.config.OnVerified(sender, records[:index], errs[index])
		} else {
			f.config.OnVerified(sender, records, nil)
		}
	})
}

// selectConsecutiveRecords returns the records of span from its first height on, up to the first gap.
func selectConsecutiveRecords(records []protocol.SealRecord, span heights.Range) (selected []*protocol.SealRecord) {
	for index := range records {
		if height := records[index].Approved.Result.Header.Height; height == span.First+uint64(len(selected)) && height <= span.Last {
			selected = append(selected, &records[index])
		}
	}
	return selected
}
