// Package epoch runs a role through changes of membership. internal/README.md has the protocol.
//
// A role is written for one Committee. When a Supervisor has verified and saved a Transition, it
// stops the role, waits for the role's work off the loop, and starts the role for the next Committee
// in the same process. Connections and stores stay open.
//
// Each message carries its sender's epoch and reaches only a role of that epoch. A message of an
// earlier epoch is answered with the transition that its sender lacks. One of a later epoch causes a
// request for the next transition, and is buffered meanwhile. A node therefore learns of any number
// of epochs from its ordinary traffic. A node polls the members of all roles while it has no role, and
// while it hears no consensus node or executor and reaches at most f executors, because those that its
// role contacts may have left. Consensus nodes and executors also reveal their epoch to each other.
//
// A clone of the network has valid transitions too, and later members may be its own. A node therefore takes one only if its role has
// established the last result, or if more than f members of one role of the ending epoch send it, one of whom is honest. It asks them
// unless they push it. The first holder may be the only one, but the f+1 honest consensus nodes that voted for the seal then follow it,
// and confirm it to all others. A late node also tries the addresses of the unconfirmed epochs.
// A node refuses a transition whose last block is older than a block of the running epoch.
//
// Epochs that have outlived the node's data may be those of another ledger. The role starts only when more than f members of one role
// have the same transitions, and the node discards those for which as many have others. Meanwhile it shows them only to consensus nodes.
// A node that has data of a given-up epoch fails, once more than f consensus nodes show that they have replaced it (givenUpCheck).
//
// If the next epoch has a version that the binary lacks, the role stops for the life of the process (I16).
// The Supervisor passes the transition on to its peers, and then leaves it to Config.OnUnsupported. It keeps
// answering the messages of earlier epochs with their transitions.
package epoch

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

const (
	// pollInterval is how often a node without a role asks for a transition and retries its keys.
	pollInterval = 500 * time.Millisecond
	// silenceTimeout is how long a role runs without a message of a consensus node or an executor before the node polls.
	silenceTimeout = 10 * time.Second
	// announceInterval is how often a consensus node or an executor reveals its epoch.
	announceInterval = 2 * time.Second
	// drainInterval is how often the work of a stopped role is counted.
	drainInterval = time.Millisecond
	// announcementDelay lets a transition leave before the process is replaced. A peer that misses it asks later.
	announcementDelay = 200 * time.Millisecond
)

// Host is what a Supervisor needs from its process, beyond node.Env.
type Host interface {
	// AddMembers makes the members of committee reachable, and returns their IDs in the process's Env
	// by role and index. A node key keeps its ID, which for a genesis member is that of epoch 0.
	AddMembers(committee *protocol.Committee) [peer.Gateway][]peer.ID
	// SaveCommittee durably records committee and erases obsolete keys. It runs off the loop.
	SaveCommittee(committee *protocol.Committee) error
	// LoadIdentity returns the keys of this node for committee, or the reason why it lacks them.
	LoadIdentity(committee *protocol.Committee) (protocol.Identity, error)
	// GetRetainedEpochs returns the latest saved epoch that has outlived the node's data and is unconfirmed, or 0.
	GetRetainedEpochs() (uint64, RetainedEpochs)
	// QueryTransition asks member, at its Address and without a link, for the transition that ends epoch. It calls done
	// later on the loop, with the unverified answer or nil.
	QueryTransition(member protocol.Member, epoch uint64, done func(*protocol.Transition))
}

// Config configures a Supervisor.
type Config struct {
	// Committee is the latest that Host has saved.
	Committee *protocol.Committee
	NodeKey   eddsa.PublicKey
	Host      Host
	// StartRole constructs the role for an epoch in which the node is a member or a gateway.
	StartRole func(env node.Env, committee *protocol.Committee, identity protocol.Identity) error
	// IsCurrent, if not nil, reports that the role has verified a recent block, which replaces a message of a member.
	IsCurrent func() bool
	// GetOpenTimeMs, if not nil, returns the latest block time at which the role knows that its epoch had not ended.
	GetOpenTimeMs func() uint64
	// HasResult, if not nil, reports whether the role knows that the result with header is this ledger's.
	HasResult func(header *protocol.ResultHeader) bool
	// OnUnconfirmed, if not nil, gets the seal of each verified transition that the node can neither confirm nor refute yet.
	OnUnconfirmed func(sender peer.ID, seal protocol.Seal)
	// OnUnsupported, if not nil, gets the verified transition into an epoch whose versions the binary lacks.
	OnUnsupported func(epoch uint64, required protocol.Versions, transition *protocol.Transition)
}

// Supervisor follows the epochs for one node. Its methods may be called only from the loop.
type Supervisor struct {
	env node.Env
	Config
	// scope belongs to Committee. isRunning is false until a role has started in it.
	scope     *scope
	isRunning bool
	// stopped holds the scopes of earlier epochs that may still have work.
	stopped  []*scope
	isSaving bool
	// suspensionErr and unsupportedTransition are set once the next epoch has proved to need a newer binary.
	suspensionErr         error
	unsupportedTransition *protocol.Transition
	// waitErr is the reason why the role did not start at the last attempt.
	waitErr     error
	cancelRetry func()
	// hasHeardMember is true if the role has had a message of a consensus node or an executor since the last check.
	hasHeardMember bool
	exchange       exchange
	// confirmation belongs to Committee.
	confirmation *confirmation
	// retained is nil once the saved epochs are known to be this ledger's.
	retained *retainedCheck
	givenUp  givenUpCheck

	epochGauge, rulesGauge prometheus.Gauge
}

// NewSupervisor returns a supervisor that has no role until Start.
func NewSupervisor(env node.Env, config Config) *Supervisor {
	s := &Supervisor{
		env: env, Config: config, cancelRetry: func() {}, confirmation: newConfirmation(),
		epochGauge: node.NewGauge(env, "remint_epoch", "The latest epoch that this node knows."),
		rulesGauge: node.NewGauge(env, "remint_rules_version", "The rules version of the latest epoch that this node knows."),
	}
	s.startExchange()
	s.createScope()
	s.startRetainedCheck(s.Host.GetRetainedEpochs())
	return s
}

// CheckRunning returns nil if the role runs in the latest known epoch, or the reason why it does not.
func (s *Supervisor) CheckRunning() error {
	if s.isRunning {
		return nil
	}
	return cmp.Or(s.suspensionErr, errors.Join(errors.New("the role is not running in the current epoch"), s.waitErr))
}

func (s *Supervisor) createScope() {
	s.scope = &scope{
		Env: s.env, registry: registry{Registerer: s.env.Metrics()}, addRoute: s.addRoute,
		epoch: s.Committee.Epoch, self: s.env.Self(), processIDs: s.Host.AddMembers(s.Committee), indexes: map[peer.ID]int{},
	}
	for _, ids := range s.scope.processIDs {
		for index, id := range ids {
			s.scope.indexes[id] = index
		}
	}
	s.epochGauge.Set(float64(s.Committee.Epoch))
	s.rulesGauge.Set(float64(s.Committee.Parameters.RulesVersion))
}

// Start starts the role, at once or when the node is a member and has its keys.
func (s *Supervisor) Start() error {
	for len(s.stopped) > 0 {
		if s.stopped[0].workCount.Load() > 0 {
			s.retryStart(drainInterval)
			return nil
		}
		s.stopped[0], s.stopped = nil, s.stopped[1:]
	}
	s.startGivenUpCheck()
	identity, err := s.prepareScope()
	if err != nil {
		s.pollTransition(err)
		return nil
	}
	switch err := s.StartRole(s.scope, s.Committee, identity); {
	case errors.Is(err, node.ErrLaterEpoch):
		s.replaceScope()
		s.pollTransition(err)
	case err != nil:
		return err
	default:
		s.isRunning, s.waitErr = true, nil
		s.checkSilenceAfter(silenceTimeout)
		if role := s.env.Self().Role; (role == peer.Consensus || role == peer.Executor) && s.Committee.Epoch > 0 {
			node.Repeat(s.scope, announceInterval, s.announceEpoch)
		}
		s.deliverBuffered()
	}
	return nil
}

// pollTransition asks for the next epoch, and tries Start again later.
func (s *Supervisor) pollTransition(reason error) {
	s.waitErr = reason
	s.exchange.waitLog.Do(func() { s.env.Logger().Info("waiting for another epoch", "epoch", s.Committee.Epoch, "reason", reason) })
	s.pollRandomMember()
	s.retryStart(pollInterval)
}

// checkSilenceAfter polls for the next epoch if the role gets no message of a consensus node or an executor within delay.
// An idle verifier gets none, but executors answer its reports with any transition. Links to more than f of them therefore replace
// the poll; f may be faulty. The timer ends with the role.
func (s *Supervisor) checkSilenceAfter(delay time.Duration) {
	s.hasHeardMember = false
	s.scope.After(delay, func() {
		if s.hasHeardMember || s.IsCurrent != nil && s.IsCurrent() || s.countLinkedExecutors() > s.Committee.GetFaultBound(peer.Executor) {
			s.checkSilenceAfter(silenceTimeout)
			return
		}
		s.pollRandomMember()
		s.checkSilenceAfter(pollInterval)
	})
}

// countLinkedExecutors returns the number of other executors of the epoch whose link is up.
func (s *Supervisor) countLinkedExecutors() (count int) {
	for _, id := range s.scope.processIDs[peer.Executor] {
		if id != s.env.Self() && s.env.GetLink(id).Up {
			count++
		}
	}
	return count
}

// pollRandomMember prefers the consensus nodes and executors, which learn of an epoch first. All of them may have left or
// lost the epoch with their disks, so it also asks the other roles.
func (s *Supervisor) pollRandomMember() {
	roles := []peer.Role{peer.Consensus, peer.Consensus, peer.Executor, peer.Executor, peer.Collector, peer.Verifier}
	sources := s.scope.processIDs[roles[s.env.Random().IntN(len(roles))]]
	if source := sources[s.env.Random().IntN(len(sources))]; source.Role == peer.Verifier && s.env.Self().Role == peer.Gateway {
		s.queryMember(source, s.getMember(source))
	} else {
		s.requestTransition(source)
	}
}

// replaceScope stops the role, and creates the scope of Committee.
func (s *Supervisor) replaceScope() {
	s.scope.stop()
	s.stopped, s.isRunning = append(s.stopped, s.scope), false
	s.createScope()
}

// prepareScope finds the node's ID and keys in the epoch.
func (s *Supervisor) prepareScope() (protocol.Identity, error) {
	if err := s.checkRetained(); err != nil {
		return protocol.Identity{}, err
	}
	if role := s.env.Self().Role; role != peer.Gateway {
		id, isMember := s.Committee.FindMember(s.NodeKey)
		if !isMember || id.Role != role {
			return protocol.Identity{}, fmt.Errorf("node key %s is not registered as a %s", s.NodeKey, role)
		}
		s.scope.self = id
	}
	return s.Host.LoadIdentity(s.Committee)
}

func (s *Supervisor) retryStart(delay time.Duration) {
	s.cancelRetry()
	s.cancelRetry = s.env.After(delay, func() {
		if err := s.Start(); err != nil {
			s.env.Fail(fmt.Errorf("start epoch %d: %w", s.Committee.Epoch, err))
		}
	})
}

// SubmitTransition takes a transition that ends epoch and did not arrive in a message. source is this node,
// if its role has assembled the transition, or a peer that speaks another protocol.
func (s *Supervisor) SubmitTransition(source peer.ID, epoch uint64, transition *protocol.Transition) {
	s.admitNotice(source, &transitionNotice{Epoch: epoch, Transition: *transition})
}

// enterEpoch saves next, which follows Committee, and then replaces the role. The transition is sealed and confirmed whether or not
// the node has saved it, so it is passed on first, and the syncs of all roles overlap.
func (s *Supervisor) enterEpoch(next *protocol.Committee, source peer.ID) {
	s.isSaving = true
	s.announceTransition(next.Transition)
	startedAt := s.env.Now()
	var err error
	s.env.Go(func() { err = s.Host.SaveCommittee(next) }, func() {
		if err != nil {
			s.env.Fail(fmt.Errorf("save epoch %d: %w", next.Epoch, err))
			return
		}
		s.env.Logger().Info("entering epoch", "epoch", next.Epoch, "base_height", next.GetBaseHeight(), "save_duration", s.env.Now().Sub(startedAt))
		previous := s.scope
		s.Committee, s.isSaving, s.confirmation = next, false, newConfirmation()
		s.replaceScope()
		s.informJoiners(previous, next.Transition)
		s.requestTransition(source)
		// maxPeerSends may drop that request or its answer, if the node fetches several transitions.
		s.scope.After(repeatInterval, func() { s.requestTransition(source) })
		s.retryStart(0)
	})
}

// suspendRole stops the role for good, because the epoch after transition needs the versions required.
func (s *Supervisor) suspendRole(required protocol.Versions, transition *protocol.Transition) {
	s.suspensionErr, s.unsupportedTransition = required.CheckImplemented(), transition
	s.cancelRetry()
	s.replaceScope()
	delay := time.Duration(0)
	if s.announceTransition(transition) > 0 {
		delay = announcementDelay
	}
	if s.OnUnsupported != nil {
		s.env.After(delay, func() { s.OnUnsupported(s.Committee.Epoch+1, required, transition) })
	}
}
