package verifier

import (
	"fmt"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/ledger/scheduling"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/protocol/sampling"
	"github.com/remint/remint/internal/runtime/cache"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// maxCheckBytes bounds the messages of one sender that are being checked. One may overshoot it.
	maxCheckBytes = 4 << 20
	// checkOverheadBytes makes that also a bound on their number.
	checkOverheadBytes = 16 << 10
	maxCachedDraws     = 256
)

type chunkKey = protocol.ChunkReference

func makeChunkKey(ticket *protocol.ChunkTicket) chunkKey {
	return chunkKey{ResultID: ticket.Header.ComputeID(), ChunkIndex: ticket.Proof.Path.Index}
}

// samplePosition is the part of a chunk's sample that holds the verifier.
type samplePosition uint8

const (
	// positionPlanned is the first stage, positionSpare the rest of the base stage, and positionReserve all others.
	positionPlanned samplePosition = iota
	positionSpare
	positionReserve
)

func findPosition(assignment *sampling.Assignment, chunkIndex, verifier int) samplePosition {
	switch rank := assignment.GetRank(chunkIndex, verifier); {
	case rank < scheduling.CountPlanned(assignment):
		return positionPlanned
	case rank < assignment.GetBaseStage().SampleSize:
		return positionSpare
	}
	return positionReserve
}

// drawKey includes the signature, so that a forged draw cannot shadow the genuine one.
type drawKey struct {
	resultID protocol.Hash
	draw     bls.Signature
}

// drawCheck verifies a draw on its first call. It is safe for concurrent use.
type drawCheck func() (*sampling.Assignment, error)

// intake checks tickets and chunk data off the loop.
type intake struct {
	env       node.Env
	committee *protocol.Committee
	// onInvalid is called with the sender of an invalid message.
	onInvalid func(peer.ID)

	draws        *cache.FIFO[drawKey, drawCheck]
	pendingBytes map[peer.ID]int
	bans         node.BanList

	invalidMessages prometheus.Counter
}

func newIntake(env node.Env, committee *protocol.Committee, onInvalid func(peer.ID)) *intake {
	return &intake{
		env: env, committee: committee, onInvalid: onInvalid,
		draws:           cache.NewFIFO[drawKey, drawCheck](maxCachedDraws),
		pendingBytes:    map[peer.ID]int{},
		invalidMessages: node.NewCounter(env, "remint_verifier_invalid_messages_total", "Messages with a wrong ticket or data."),
	}
}

func (i *intake) admits(sender peer.ID) bool {
	return !i.bans.IsBanned(i.env, sender) && i.pendingBytes[sender] < maxCheckBytes
}

// checkRequest calls accept if ticket is valid.
func (i *intake) checkRequest(sender peer.ID, ticket *protocol.ChunkTicket, accept func(samplePosition)) {
	i.checkTicket(sender, ticket, 0, func() error { return nil }, accept)
}

// checkPush is checkRequest for a ticket with its data. It returns nil if it ignores push, and otherwise a function that
// waits off the loop for the outcome.
func (i *intake) checkPush(sender peer.ID, push *protocol.ChunkPush, accept func(samplePosition)) func() error {
	return i.checkTicket(sender, &push.Ticket, len(push.Data), func() error { return checkDataHash(&push.Ticket, push.Data) }, accept)
}

func (i *intake) checkTicket(
	sender peer.ID, ticket *protocol.ChunkTicket, byteCount int, checkData func() error, accept func(samplePosition),
) func() error {
	if !i.admits(sender) {
		return nil
	}
	check, position := i.makeTicketCheck(ticket), positionReserve
	checkOnce := sync.OnceValue(func() (err error) {
		position, err = check()
		if err != nil {
			return err
		}
		return checkData()
	})
	i.runCheck(sender, byteCount, checkOnce, func() { accept(position) })
	return checkOnce
}

// checkData calls accept if data belongs to the valid ticket.
func (i *intake) checkData(sender peer.ID, ticket *protocol.ChunkTicket, data []byte, accept func()) {
	if i.admits(sender) {
		i.runCheck(sender, len(data), func() error { return checkDataHash(ticket, data) }, accept)
	}
}

func checkDataHash(ticket *protocol.ChunkTicket, data []byte) error {
	if protocol.HashChunkData(data) != ticket.Proof.Chunk.DataHash {
		return fmt.Errorf("%w chunk data at height %d: it does not match DataHash", protocol.ErrInvalid, ticket.Header.Height)
	}
	return nil
}

// makeTicketCheck returns a check for use off the loop, which shares one pairing per result.
func (i *intake) makeTicketCheck(ticket *protocol.ChunkTicket) func() (samplePosition, error) {
	header, self := ticket.Header, i.env.Self().Index
	key := drawKey{header.ComputeID(), ticket.Draw}
	checkDraw := i.draws.Get(key)
	if checkDraw == nil {
		checkDraw = sync.OnceValues(func() (*sampling.Assignment, error) {
			if err := i.committee.Signatures().VerifyDraw(key.resultID, key.draw); err != nil {
				return nil, err
			}
			return i.committee.Sampling().AssignVerifiers(&header, key.draw), nil
		})
		i.draws.Add(key, checkDraw, 1)
	}
	return func() (samplePosition, error) {
		if err := ticket.Proof.Check(&ticket.Header); err != nil {
			return 0, err
		}
		assignment, err := checkDraw()
		if err != nil {
			return 0, err
		}
		return findPosition(assignment, ticket.Proof.Path.Index, self), nil
	}
}

func (i *intake) runCheck(sender peer.ID, byteCount int, check func() error, accept func()) {
	cost := byteCount + checkOverheadBytes
	i.pendingBytes[sender] += cost
	var err error
	i.env.Go(func() { err = check() }, func() {
		if i.pendingBytes[sender] -= cost; err == nil {
			accept()
		} else {
			i.banSender(sender, err)
		}
	})
}

func (i *intake) banSender(sender peer.ID, err error) {
	if i.invalidMessages.Inc(); !i.bans.IsBanned(i.env, sender) {
		i.bans.BanPeer(i.env, sender, node.TemporaryBan, err)
		i.onInvalid(sender)
	}
}
