package sealing

import (
	"slices"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus/aggregation"
	"github.com/remint/remint/internal/role/consensus/demotion"
	"github.com/remint/remint/internal/runtime/storage"
)

// schedulerAccess is all that packages aggregation and demotion can do with a Sealer. Its exported
// methods implement aggregation.Sealer.
type schedulerAccess struct{ *Sealer }

func (s schedulerAccess) GetSealedHeight() uint64              { return s.getSealedHeight() }
func (s schedulerAccess) IsPending(height uint64) bool         { return s.getHeight(height) != nil }
func (s schedulerAccess) IsFaulty(id peer.ID) bool             { return s.faulty.hasPeer(id) }
func (s schedulerAccess) MarkFaulty(id peer.ID, reason string) { s.faulty.addPeer(id, reason) }

func (s schedulerAccess) FindAwaited(height uint64, resultID protocol.Hash) (*protocol.Result, []protocol.NodeSignature) {
	if s.heights[height] == nil {
		return nil, nil
	}
	r := s.heights[height].findResult(resultID)
	if r == nil || r.approved != nil || r.isSuperseded() || len(r.result.Chunks) == 0 || len(r.signatures) < s.committee.GetResultQuorum() {
		return nil, nil
	}
	for ancestor := r; ancestor != nil; ancestor = s.findParent(ancestor) {
		if slices.Contains(s.heights[ancestor.result.Header.Height].refuted, ancestor.id) {
			return nil, nil
		}
	}
	return &r.result, r.signatures
}

func (s schedulerAccess) PublishApprovals(approved *protocol.ApprovedResult) {
	resultID := approved.Result.Header.ComputeID()
	if !s.needsApprovals(approved.Result.Header.Height, resultID) {
		return
	}
	s.env.Send(&approvedNotice{Approved: *approved}, s.peers...)
	s.acceptApproved(resultID, approved)
}

func (s schedulerAccess) AuditTags(ticket *protocol.ChunkTicket, workDigest protocol.Hash, approvals []aggregation.Approval) {
	s.auditor.auditTags(ticket, workDigest, approvals)
}

func (s schedulerAccess) canSign() bool { return s.commitments.IsStarted() }

func (s schedulerAccess) publishReport(notice *demotion.Notice) {
	signature := s.config.Identity.NodeKey.Sign(s.committee.MakeSilenceStatement(&notice.Report))
	notice.Report.Signer = protocol.NodeSignature{Index: s.env.Self().Index, Signature: signature}
	s.env.Persist(s.store, makeBatch(storage.MakeKey(tableReport), notice), func() { s.env.Send(notice, s.committee.ListIDs(peer.Consensus)...) })
}
