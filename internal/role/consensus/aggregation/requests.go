package aggregation

import (
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire/bitmap"
)

// sendReminders asks the planned verifiers that have answered nothing, because their pushes may be missing.
// That includes those of passed chunks, since an executor that withholds pushes could otherwise demote them.
func (a *aggregation) sendReminders() {
	answered := a.silent
	for _, chunk := range a.chunks {
		answered = answered.Union(chunk.listAnswering())
	}
	for chunkIndex, chunk := range a.chunks {
		a.sendRequests(chunkIndex, chunk.planned.Without(answered), true)
	}
}

// repeatRequests asks for the missing approvals of the chunks that have not passed.
func (a *aggregation) repeatRequests() {
	a.repeatAge = a.tickAge
	for chunkIndex := range a.chunks {
		if chunk := &a.chunks[chunkIndex]; !chunk.hasPassed {
			a.sendRequests(chunkIndex, chunk.listMissing().Without(chunk.declined), false)
		}
	}
}

// sendRequests asks verifiers for a chunk. One that lacks the data then pulls it.
func (a *aggregation) sendRequests(chunkIndex int, verifiers bitmap.Bitmap, isPushOverdue bool) {
	for verifier := range verifiers.All() {
		a.verifyRequests.Inc()
		request := &protocol.VerifyRequest{Ticket: a.tickets[chunkIndex], IsPushOverdue: isPushOverdue, IsRequired: a.chunks[chunkIndex].required.Has(verifier)}
		a.env.Send(request, peer.ID{Role: peer.Verifier, Index: verifier})
	}
}
