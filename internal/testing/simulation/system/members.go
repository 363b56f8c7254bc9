package system

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strconv"
	"strings"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/ledger/chaincopy"
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/outsideseal"
	"github.com/remint/remint/internal/ledger/segments"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/role/consensus"
	"github.com/remint/remint/internal/role/executor"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/contracttest"
	"github.com/remint/remint/internal/testing/droptraffic"
	"github.com/remint/remint/internal/testing/simulation"
)

const (
	accountCount   = 6
	accountBalance = 1_000_000
	gatewayCount   = 2
	siteCount      = 3
	// collusionVerifierCount is large enough that the first stage needs at most f approvals.
	collusionVerifierCount = 49
)

// errByzantineStop marks the failure of a Byzantine node, which violates nothing.
var errByzantineStop = errors.New("the node is Byzantine")

// member is one simulated machine.
type member struct {
	*simulation.Node
	// role is the state machine of the current process, or nil.
	role     any
	identity protocol.Identity
	// committee is the latest that the member has saved.
	committee *protocol.Committee
	behavior  string
	isTwin    bool
	// isFaulty means that the member counts against the fault bound of its role.
	isFaulty bool
	// hadOldDisk permits conflicting votes, because a rollback need not be detectable.
	hadOldDisk bool
	// hasLaunchFile stands for that file of a joiner's directory.
	hasLaunchFile bool
	// origin stands for that file of an executor's directory.
	origin *chaincopy.Origin
	// archive is nil, or that of an executor or a gateway. rejection stands for that file of a consensus node's directory.
	archive   *segments.Archive
	rejection *outsideseal.Rejection
	// replayingEnv is the mutator's Env of the current process in a run with replays, and otherwise nil.
	replayingEnv node.Env
}

// observedEnv shows the checker each message that a member sends.
type observedEnv struct {
	node.Env
	id      peer.ID
	epoch   uint64
	member  *member
	checker *checker
}

// Send implements node.Env.
func (e observedEnv) Send(message node.Message, recipients ...peer.ID) {
	if e.member.Node == nil || e.member.IsRunning() {
		e.checker.observeMessage(e.id, e.epoch, e.member, message)
	}
	if logger := e.Logger(); logger.Enabled(context.Background(), slog.LevelDebug) {
		logger.Debug("sending", "to", recipients, "message", fmt.Sprintf("%T %.200s", message, fmt.Sprint(message)))
	}
	if len(recipients) == 0 && e.member.replayingEnv != nil {
		// The Env of an epoch discards such a message before the mutator sees it.
		e.member.replayingEnv.Send(&epoch.Envelope{Message: message, Epoch: e.epoch})
	}
	e.Env.Send(message, recipients...)
}

// Fail implements node.Env.
func (e observedEnv) Fail(err error) {
	if e.member.behavior != "" {
		err = errors.Join(err, errByzantineStop)
	}
	e.Env.Fail(err)
}

// startMembers draws the genesis and the permanent faults, and starts every node.
func (r *run) startMembers(seed uint64) error {
	size := cmp.Or(r.size, devkeys.Size{
		Clusters: 2, ClusterSize: 3, Consensus: pickOne(r.random, 4, 4, 4, 5, 7),
		Executors: pickOne(r.random, 4, 4, 4, 4, 7), Verifiers: pickOne(r.random, 4, 4, 7, 13),
	})
	if r.isCollusion = !r.isFaultFree && len(listBehaviors(peer.Executor)) > 0 && r.random.IntN(25) == 0; r.isCollusion {
		size.Verifiers = collusionVerifierCount
		r.startCollusion()
	}
	binary.BigEndian.PutUint64(r.secret[:], seed)
	genesis, identities := devkeys.Deal(r.secret, size)
	// Sites make authors name assemblers.
	for _, members := range [][]protocol.Member{genesis.Collectors, genesis.Consensus} {
		for index := range members {
			members[index].Site = strconv.Itoa(index % siteCount)
		}
	}
	var accounts []contract.Account
	for _, key := range devkeys.DeriveAccountKeys(genesis.DevelopmentSeed, accountCount) {
		accounts = append(accounts, contract.Account{PublicKey: key, Balance: accountBalance})
	}
	if seed%2 == 1 && r.extraEntries == nil {
		// Nodes then write back and evict pages at every height.
		r.extraEntries, r.config.State.CacheBytes, r.config.State.CheckpointBytes = makePaddingEntries(), 4096, 1
	}
	stored, err := market.BuildGenesisState(accounts, true)
	if err != nil {
		return err
	}
	stored.Update(r.extraEntries)
	r.config.State.Genesis = stored.EmitSections
	trie, err := state.BuildTrie(stored.EmitSections)
	if err != nil {
		return err
	}
	genesis.TimeMs, genesis.AccountCount, genesis.StateRoot = uint64(r.world.Now().UnixMilli()), accountCount, trie.Root()
	parameters := &genesis.Parameters
	parameters.Work, parameters.CongestionLimit, parameters.WindowTransactions = 1, 2, cmp.Or(r.windowTransactions, protocol.MaxBatchTransactions)
	parameters.BlockIntervalMs = cmp.Or(r.blockIntervalMs, parameters.BlockIntervalMs)
	if parameters.RulesVersion = cmp.Or(r.genesisRules, protocol.LatestRules); parameters.RulesVersion >= protocol.Rules3 {
		parameters.Money = makeMoney(droptraffic.SumFunds(contracttest.NewLedger(market.Application{}, trie, *parameters).Values), parameters.RulesVersion)
		genesis.PayoutAccounts = makePayoutAccounts(slices.Concat(genesis.Executors, genesis.Verifiers))
	}
	parameters.ChunkTransactions = cmp.Or(r.chunkTransactions, pickOne(r.random, 4, 32))
	if r.committee, err = protocol.NewCommittee(genesis); err != nil {
		return err
	}
	r.checker = newChecker(r.committee, trie, r.report.Counts)
	for role := range peer.Worker {
		ids := r.committee.ListIDs(role)
		if r.spareFaults[role] = r.committee.GetFaultBound(role); role == peer.Gateway {
			ids, r.spareFaults[role] = peer.ListIDs(role, gatewayCount), gatewayCount-1
		}
		for index, m := range r.drawMembers(role, len(ids)) {
			if r.addMember(ids[index], m, identities[ids[index]]); m.isTwin {
				r.report.Counts["twin"]++
				r.addMember(ids[index], &member{isTwin: true, isFaulty: true}, identities[ids[index]])
			}
		}
	}
	return nil
}

// drawMembers returns the count members of role. The Byzantine ones often share one behaviour.
func (r *run) drawMembers(role peer.Role, count int) []*member {
	members, behaviors := make([]*member, count), listBehaviors(role)
	faultBound, sharedIndex := r.spareFaults[role], r.random.IntN(max(len(behaviors), 1))
	forgery := pickOne(r.random, "wrong-result", "wrong-root", "wrong-writes", "wrong-outcomes", "wrong-coverage")
	for rank, index := range r.random.Perm(count) {
		m := &member{}
		switch choice := r.random.IntN(10); {
		case r.isCollusion && role == peer.Executor:
			m.behavior = forgery
		case r.mutator != nil && !r.isCollusion && rank == 0:
			m.behavior = fieldMutation
		case rank >= faultBound || r.isFaultFree:
		case r.isCollusion && role == peer.Verifier:
			m.behavior = "approve-wrong"
		case choice < 4 && len(behaviors) > 0:
			m.behavior = behaviors[pickOne(r.random, sharedIndex, r.random.IntN(len(behaviors)))]
		case choice < 6 && role != peer.Gateway:
			m.isTwin = true
		}
		if m.isFaulty = m.isTwin || m.behavior != ""; m.isFaulty {
			r.spareFaults[role]--
		}
		members[index] = m
	}
	if role == peer.Consensus && r.replaceConsensusMembers != nil {
		r.replaceConsensusMembers(members)
	}
	return members
}

func (r *run) addMember(id peer.ID, m *member, identity protocol.Identity) {
	if m.isFaulty {
		r.logger.Info("faulty member", "node", id.String(), "behavior", m.behavior, "twin", m.isTwin)
	}
	r.checker.isByzantine[id] = m.behavior != ""
	if id.Role == peer.Consensus && (m.isTwin || m.behavior != "") {
		r.checker.draws.faulty.Set(id.Index)
	}
	m.identity, m.committee = identity, r.checker.committee
	if r.mutator != nil && m.behavior != "" && !r.isCollusion {
		r.wildcardIdentities = append(r.wildcardIdentities, identity)
		setWildcardKeys(r.wildcardIdentities)
	}
	startRole := func(env node.Env, config roles.Config) (running roles.Running, err error) {
		env = observedEnv{env, id, config.Committee.Epoch, m, r.checker}
		if m.behavior == "" || m.behavior == fieldMutation {
			running, err = roles.Start(env, config)
		} else if running, err = startByzantine(env, config, m.behavior); err != nil {
			err = errors.Join(err, errByzantineStop)
		}
		m.role = running.Role
		return running, err
	}
	m.Node = r.world.AddNode(id, func(env node.Env) error {
		config, host := r.config, operator{r, m}
		config.Committee, config.Identity, config.ListChanges, m.role = m.committee, identity, host.listChanges, nil
		config.IsFirstStart, config.OnRejoined = m.hasLaunchFile, func() { m.hasLaunchFile = false }
		config.Origin, config.History.Archive = m.origin, cmp.Or(m.archive, config.History.Archive)
		config.LoadRejection = func() (*outsideseal.Rejection, error) { return m.rejection, nil }
		config.Upstreams = r.listUpstreams(id)
		if r.mutator != nil {
			env = r.prepareMutation(env, m, &config)
		}
		if r.isReplaying {
			m.replayingEnv = env
		}
		_, err := roles.Supervise(env, config, host, startRole)
		return err
	})
	r.members = append(r.members, m)
}

// withFollowers makes gateway 1 follow gateway 0 in a quarter of the seeds, and both follow each other in another.
func withFollowers(seed uint64) func(*run) {
	return func(r *run) { r.followerCount = max(int(seed%4)-1, 0) }
}

func (r *run) listUpstreams(id peer.ID) []peer.ID {
	if id.Role != peer.Gateway || id.Index < gatewayCount-r.followerCount {
		return nil
	}
	return []peer.ID{{Role: peer.Gateway, Index: 1 - id.Index}}
}

// getSealedHeight returns the member's sealed height, if its role tracks one.
func (m *member) getSealedHeight() (height uint64, tracksSeals bool) {
	switch role := m.role.(type) {
	case *consensus.Node:
		return role.GetStatus().Seal.Header.Height, true
	case *executor.Executor:
		return role.GetSeal().Header.Height, true
	case *gateway.Gateway:
		return role.GetStatus().Seal.Header.Height, true
	}
	return 0, false
}

func (r *run) describeMembers() string {
	descriptions := []string{fmt.Sprintf("epoch=%d finalized=%d", r.checker.committee.Epoch, len(r.checker.chain)-1)}
	for _, m := range r.members {
		if m.behavior != "" {
			descriptions = append(descriptions, fmt.Sprintf("%s=%s", m.ID(), m.behavior))
		} else if height, tracksSeals := m.getSealedHeight(); tracksSeals {
			descriptions = append(descriptions, fmt.Sprintf("%s=%d", m.ID(), height))
		}
	}
	return strings.Join(descriptions, " ")
}

// countByzantineFaults counts the members whose current process has actually misbehaved.
func (r *run) countByzantineFaults() {
	for _, m := range r.members {
		if m.behavior == "" {
			continue
		}
		families, _ := m.Metrics().Gather()
		for _, family := range families {
			if family.GetName() == "remint_byzantine_faults_total" && family.GetMetric()[0].GetCounter().GetValue() > 0 {
				r.report.Counts[m.ID().Role.String()+":"+m.behavior]++
			}
		}
	}
}

// makePaddingEntries returns long values under unused keys of each account, which give each its own pages.
func makePaddingEntries() (entries []state.Entry) {
	for index := range uint64(3 * accountCount) {
		key := contract.MakeAccountKey(index / 3)
		key[state.KeySize-1] = byte(1 + index%3)
		entries = append(entries, state.Entry{Key: key, Leaf: state.Leaf{Value: make([]byte, 900)}})
	}
	return entries
}
