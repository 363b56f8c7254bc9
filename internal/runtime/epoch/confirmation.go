package epoch

import (
	"maps"
	"slices"
	"time"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/backoff"
)

const (
	// The queries for the holders of a transition back off to maxQueryInterval, and end queryTimeout after its last notice.
	maxQueryInterval, queryTimeout = 2 * time.Second, time.Minute
	// maxQueriedMembers bounds the members of each role that one query asks.
	maxQueriedMembers = 64
	// warningQueryCount is the number of queries after which the node tells its operator.
	warningQueryCount = 6
)

// queriedRoles lists the roles by the first query that includes them. Most nodes are connected to the executors already.
var queriedRoles = []peer.Role{peer.Executor, peer.Consensus, peer.Collector, peer.Verifier}

// anonymousID stands for all anonymous senders in confirmation.claims.
var anonymousID = peer.ID{Role: peer.Gateway, Index: -1}

// candidate is a verified transition that may be a clone's.
type candidate struct {
	transition *protocol.Transition
	// next is nil if the binary lacks the rules of required.
	next     *protocol.Committee
	required protocol.Versions
}

func (c *candidate) getResult() *protocol.ResultHeader { return getLastResult(c.transition) }

// getLastResult returns the header whose ID identifies transition. Honest nodes may hold different evidence for it.
func getLastResult(transition *protocol.Transition) *protocol.ResultHeader {
	return &transition.Record.Approved.Result.Header
}

// confirmation holds the transitions that were offered for the end of one epoch.
type confirmation struct {
	// claims holds the result ID of each sender's latest transition.
	claims map[peer.ID]protocol.Hash
	// candidates has at most one element for each of claims.
	candidates []*candidate
	// noticedAt is the time of the last notice of a candidate, and noticeSender its sender.
	noticedAt    time.Time
	noticeSender peer.ID
	isQuerying   bool
	queryCount   int
	// isQueried and isFollowed hold the unanswered queries of searchHolders.
	isQueried  map[queryTarget]bool
	isFollowed map[peer.ID]bool
}

func newConfirmation() *confirmation {
	return &confirmation{claims: map[peer.ID]protocol.Hash{}, isQueried: map[queryTarget]bool{}, isFollowed: map[peer.ID]bool{}}
}

// recordClaim reports whether resultID replaces another claim of sender.
func (c *confirmation) recordClaim(sender peer.ID, resultID protocol.Hash) (isReplacement bool) {
	previous, hasClaimed := c.claims[sender]
	c.claims[sender] = resultID
	if !hasClaimed || previous == resultID {
		return false
	}
	c.dropUnclaimed()
	return true
}

func (c *confirmation) hasClaimed(sender peer.ID) bool {
	_, hasClaimed := c.claims[sender]
	return hasClaimed
}

func (c *confirmation) dropUnclaimed() {
	claimedIDs := slices.Collect(maps.Values(c.claims))
	c.candidates = slices.DeleteFunc(c.candidates, func(offered *candidate) bool {
		return !slices.Contains(claimedIDs, offered.getResult().ComputeID())
	})
}

// findCandidate returns that with resultID, or nil.
func (c *confirmation) findCandidate(resultID protocol.Hash) *candidate {
	for _, offered := range c.candidates {
		if offered.getResult().ComputeID() == resultID {
			return offered
		}
	}
	return nil
}

// addCandidate retains offered, unless it is a copy.
func (c *confirmation) addCandidate(offered *candidate) {
	if c.findCandidate(offered.getResult().ComputeID()) == nil {
		c.candidates = append(c.candidates, offered)
		c.dropUnclaimed()
	}
}

// handleCandidate ends the epoch if offered, which sender has just sent, is confirmed. Otherwise it asks for its holders.
func (s *Supervisor) handleCandidate(sender peer.ID, offered *candidate) {
	if s.isOfAClone(sender, offered) || s.applyIfConfirmed(sender, offered) {
		return
	}
	if s.OnUnconfirmed != nil {
		s.OnUnconfirmed(sender, offered.transition.Record.GetSeal())
	}
	c := s.confirmation
	if c.noticedAt, c.noticeSender = s.env.Now(), sender; c.isQuerying {
		return
	}
	c.isQuerying, c.queryCount = true, 0
	delay := time.Duration(0)
	if s.Committee.IsLive(offered.getResult().TimeMs, s.env.Now()) {
		// The other holders are pushing it too.
		delay = repeatInterval
	}
	s.env.After(delay, func() { s.queryHolders(c) })
}

// isOfAClone reports whether the role's chain continues the current epoch beyond the end that offered gives it.
func (s *Supervisor) isOfAClone(sender peer.ID, offered *candidate) bool {
	last := offered.getResult()
	if !s.isRunning || s.GetOpenTimeMs == nil || s.GetOpenTimeMs() <= last.TimeMs {
		return false
	}
	s.exchange.cloneLog.Do(func() {
		s.env.Logger().Warn("refusing the epoch change of another ledger with this genesis", "sender", sender, "height", last.Height)
	})
	return true
}

func (s *Supervisor) applyIfConfirmed(source peer.ID, offered *candidate) (isConfirmed bool) {
	last := offered.getResult()
	isOwn := source == s.env.Self() && source.Role == peer.Consensus || s.isRunning && s.HasResult != nil && s.HasResult(last)
	switch {
	case !isOwn && !s.hasHonestHolder(last.ComputeID()):
		return false
	case protocol.Implemented.Covers(offered.required):
		s.enterEpoch(offered.next, source)
	default:
		s.suspendRole(offered.required, offered.transition)
	}
	return true
}

// hasHonestHolder reports whether more than f members of one role of the current epoch have sent the transition with resultID.
func (s *Supervisor) hasHonestHolder(resultID protocol.Hash) bool {
	holders := map[peer.ID]bool{}
	for sender, claimedID := range s.confirmation.claims {
		holders[sender] = claimedID == resultID
	}
	return s.hasHonestMember(holders)
}

// hasHonestMember reports whether isIncluded is true for more than f members of one role of the current epoch.
func (s *Supervisor) hasHonestMember(isIncluded map[peer.ID]bool) bool {
	var counts [peer.Gateway]int
	for id := range isIncluded {
		if _, isMember := s.scope.indexes[id]; isMember && isIncluded[id] {
			if counts[id.Role]++; counts[id.Role] > s.Committee.GetFaultBound(id.Role) {
				return true
			}
		}
	}
	return false
}

// queryHolders requests the transition from the members that have not sent one, and repeats that while c has a candidate.
func (s *Supervisor) queryHolders(c *confirmation) {
	if c != s.confirmation || !s.awaitsEndOf(s.Committee.Epoch) {
		return
	}
	c.candidates = slices.DeleteFunc(c.candidates, func(offered *candidate) bool { return s.isOfAClone(c.noticeSender, offered) })
	for _, offered := range c.candidates {
		if s.applyIfConfirmed(c.noticeSender, offered) {
			return
		}
	}
	if c.isQuerying = len(c.candidates) > 0 && s.env.Now().Sub(c.noticedAt).Abs() < queryTimeout; !c.isQuerying {
		return
	}
	for _, role := range s.listQueriedRoles(c.queryCount) {
		s.sendLimited(&transitionRequest{Epoch: s.Committee.Epoch}, s.Committee.Epoch, s.sampleMembers(role, c.hasClaimed)...)
	}
	if c.queryCount >= len(queriedRoles)-1 {
		s.searchHolders(c)
	}
	s.env.After(backoff.ComputeDelay(repeatInterval, c.queryCount, maxQueryInterval), func() { s.queryHolders(c) })
	if c.queryCount++; c.queryCount > warningQueryCount {
		s.exchange.unconfirmedLog.Do(func() {
			s.env.Logger().Warn("at most f members of each role confirm an epoch change, which may be a clone's: "+
				"if the other members have left, stop this node and run remint membership join",
				"epoch", s.Committee.Epoch, "sender", c.noticeSender)
		})
	}
}

// listQueriedRoles returns the roles that admit a link from this node, of those for the query with queryIndex.
func (s *Supervisor) listQueriedRoles(queryIndex int) []peer.Role {
	roleCount := len(queriedRoles)
	if s.env.Self().Role == peer.Gateway {
		roleCount--
	}
	return queriedRoles[:min(queryIndex+1, roleCount)]
}

// sampleMembers returns up to maxQueriedMembers members of role, except those that have answered.
func (s *Supervisor) sampleMembers(role peer.Role, hasAnswered func(peer.ID) bool) []peer.ID {
	silent := slices.DeleteFunc(slices.Clone(s.scope.processIDs[role]), hasAnswered)
	s.env.Random().Shuffle(len(silent), func(a, b int) { silent[a], silent[b] = silent[b], silent[a] })
	return silent[:min(len(silent), maxQueriedMembers)]
}
