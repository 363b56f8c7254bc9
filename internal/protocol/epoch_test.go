package protocol_test

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	. "github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/testing/chaintest"
	"github.com/remint/remint/internal/wire/bitmap"
)

// candidates holds nodes that are not members.
var candidates, _ = devkeys.Deal(Hash{2}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 2, Executors: 6, Verifiers: 1})

func makeChange() *Change {
	return &Change{Version: Version, GenesisHash: committee.GenesisHash, Epoch: 1, ClusterSize: 7}
}

func addLeaving(change *Change, role peer.Role, count int) {
	for _, member := range committee.GetMembers(role)[:count] {
		change.Leaving = append(change.Leaving, member.NodeKey)
	}
}

func addJoining(change *Change, role peer.Role, count int) {
	for _, member := range candidates.GetMembers(role)[:count] {
		change.Entries = append(change.Entries, Entry{Role: role, Member: member})
	}
}

// makeTransition returns the end of epoch 0 at height 1, where convicted executors are as given.
func makeTransition(t testing.TB, change *Change, convicted ...int) *Transition {
	changeData, err := json.Marshal(change)
	if err != nil {
		t.Fatal(err)
	}
	decision, parent := MakeEndDecision(changeData), committee.MakeGenesisBlock().Header
	quorum := signByVotes(peer.Consensus, committee.Statements().EncodeDecision(decision), 0, 1, 2)
	block := Block{Payload: Payload{Decisions: []CertifiedDecision{{Decision: decision, Quorum: quorum}}}}
	parent.ChainState.ConvictedExecutors = bitmap.New(convicted...)
	chainState, err := committee.Chain().ComputeChainState(&parent, &block.Payload)
	if err != nil {
		t.Fatal(err)
	}
	block.Header = BlockHeader{View: 1, Height: 1, ChainState: chainState, PayloadHash: block.Payload.ComputeHash()}
	result := NewResult(new(committee.MakeGenesisResult()), &block.Header, nil, nil)
	seal := chaintest.SignByThreshold(committee, identities, committee.Statements().EncodeSeal(result.Header.ComputeID()))
	return &Transition{ChangeData: changeData, Block: block, Record: SealRecord{Approved: approveResult(result), Signature: seal}}
}

func TestCheckChange(t *testing.T) {
	for name, test := range map[string]struct {
		alter     func(*Change)
		convicted []int
		// expected is a part of the error, or empty for a valid change.
		expected string
	}{
		"new clusters only":    {alter: func(*Change) {}},
		"f executors leave":    {alter: func(c *Change) { addLeaving(c, peer.Executor, 3) }},
		"f+1 executors leave":  {alter: func(c *Change) { addLeaving(c, peer.Executor, 4) }, expected: "at most f=3"},
		"convicted node stays": {alter: func(*Change) {}, convicted: []int{9}, expected: "executor-9 is convicted"},
		"six convicted executors are replaced": {
			alter: func(c *Change) { addLeaving(c, peer.Executor, 6); addJoining(c, peer.Executor, 6) }, convicted: []int{0, 1, 2, 3, 4, 5},
		},
		"just a result quorum stays": {
			alter: func(c *Change) { addLeaving(c, peer.Executor, 7); addJoining(c, peer.Executor, 6) }, convicted: []int{0, 1, 2, 3, 4, 5},
		},
		"too few executors stay": {
			alter: func(c *Change) { addLeaving(c, peer.Executor, 8); addJoining(c, peer.Executor, 6) }, convicted: []int{0, 1, 2, 3, 4, 5},
			expected: "2 of 8 executor nodes",
		},
		"three consensus nodes remain": {
			alter: func(c *Change) { addLeaving(c, peer.Consensus, 1); c.ShareKeys = committee.ShareKeys[:3] }, expected: "tolerate no fault",
		},
		"a quorum needs joining nodes": {
			alter: func(c *Change) {
				addJoining(c, peer.Consensus, 2)
				c.ShareKeys = slices.Repeat(committee.ShareKeys[:1], 6)
			},
		},
		"no resharing":         {alter: func(c *Change) { addLeaving(c, peer.Consensus, 1); addJoining(c, peer.Consensus, 1) }, expected: "0 share_keys"},
		"wrong epoch":          {alter: func(c *Change) { c.Epoch = 2 }, expected: "epoch=2"},
		"wrong chain":          {alter: func(c *Change) { c.GenesisHash = Hash{} }, expected: "genesis_hash"},
		"large cluster":        {alter: func(c *Change) { c.ClusterSize = 15 }, expected: "cluster_size=15"},
		"unknown leaving node": {alter: func(c *Change) { c.Leaving = []eddsa.PublicKey{{1}} }, expected: "not a member"},
		"repeated entry":       {alter: func(c *Change) { addJoining(c, peer.Verifier, 1); addJoining(c, peer.Verifier, 1) }, expected: "named twice"},
		"another role":         {alter: func(c *Change) { c.Entries = []Entry{{Role: peer.Collector, Member: committee.Executors[0]}} }, expected: "role=collector"},
		"no possession": {
			alter: func(c *Change) { addJoining(c, peer.Verifier, 1); c.Entries[0].Possession = bls.Signature{} }, expected: "possession",
		},
		"copied vote key": {
			alter: func(c *Change) {
				addJoining(c, peer.Verifier, 1)
				c.Entries[0].VoteKey, c.Entries[0].Possession = committee.Verifiers[0].VoteKey, committee.Verifiers[0].Possession
			}, expected: "same vote_key",
		},
	} {
		change := makeChange()
		test.alter(change)
		err := committee.Changes().CheckChange(change, &ChainState{ConvictedExecutors: bitmap.New(test.convicted...)})
		if (err == nil) != (test.expected == "") || err != nil && !strings.Contains(err.Error(), test.expected) {
			t.Errorf("%s: error=%v, expected %q", name, err, test.expected)
		}
	}
}

func TestTransitionGivesNextEpoch(t *testing.T) {
	change := makeChange()
	addLeaving(change, peer.Executor, 2)
	addJoining(change, peer.Executor, 1)
	addLeaving(change, peer.Verifier, 21)
	transition := makeTransition(t, change, 1, 5)
	next, err := committee.Changes().ApplyTransition(transition)
	if err != nil {
		t.Fatal(err)
	}
	if next.Epoch != 1 || next.GenesisHash != committee.GenesisHash || next.Executors[0] != candidates.Executors[0] || len(next.Executors) != 9 {
		t.Errorf("Epoch=%d with executors %v, expected 1, and 9 with the joining one first", next.Epoch, next.Executors)
	}
	if first := next.MakeFirstBlock().Header; first.Height != 2 || first.ChainState.EndHeight != 0 || !first.ChainState.ConvictedExecutors.Equal(bitmap.New(4)) {
		t.Errorf("the first block is %+v, expected height 2 and executor 5 convicted as 4", first)
	}
	if next.FindByHeight(1) != committee || next.FindByHeight(2) != next || next.Signatures().VerifyRecord(&transition.Record) != nil {
		t.Error("expected that epoch 0 has height 1 and that its record still verifies")
	}
	if slices.Equal(next.Statements().EncodeResult(Hash{}), committee.Statements().EncodeResult(Hash{})) {
		t.Error("the result statements of both epochs are equal, expected different ones")
	}
	if slices.EqualFunc(next.Collectors, committee.Collectors, func(a, b Member) bool { return a.NodeKey == b.NodeKey }) || len(next.Clusters) != 2 {
		t.Errorf("clusters are %v, expected 2 of reordered collectors", next.Clusters)
	}
	if stages := next.Sampling().AssignVerifiers(&ResultHeader{}, bls.Signature{}).Stages(); stages[len(stages)-1].SampleSize != 43 {
		t.Errorf("stages are %v, expected a last one of the 43 verifiers", stages)
	}
	returning := &Change{Version: Version, GenesisHash: next.GenesisHash, Epoch: 2, ClusterSize: 7, Entries: []Entry{{Role: peer.Executor, Member: committee.Executors[1]}}}
	if err := next.Changes().CheckChange(returning, &ChainState{}); err == nil {
		t.Error("a node key that has left can return, expected an error")
	}
	if _, err := next.Changes().ApplyTransition(transition); err == nil {
		t.Error("the transition applies twice, expected an error")
	}
}

func TestAlteredTransitionIsInvalid(t *testing.T) {
	check := func(transition *Transition) error {
		_, err := committee.Changes().ApplyTransition(transition)
		return err
	}
	checkAlterations(t, makeTransition(t, makeChange()), check, map[string]func(*Transition){
		"change":    func(v *Transition) { v.ChangeData = append(slices.Clone(v.ChangeData), ' ') },
		"header":    func(v *Transition) { v.Block.Header.TimeMs++ },
		"payload":   func(v *Transition) { v.Block.Payload.Batches = []BatchHeader{{}} },
		"seal":      func(v *Transition) { v.Record.Signature = v.Record.Approved.Draw },
		"executors": func(v *Transition) { v.Record.Approved.Executors = nil },
		"sealed without a quorum": func(v *Transition) {
			certified := &v.Block.Payload.Decisions[0]
			certified.Quorum = signByVotes(peer.Consensus, committee.Statements().EncodeDecision(certified.Decision), 0, 1)
			v.Block.Header.PayloadHash = v.Block.Payload.ComputeHash()
			result := NewResult(new(committee.MakeGenesisResult()), &v.Block.Header, nil, nil)
			v.Record = SealRecord{Approved: approveResult(result), Signature: chaintest.SignByThreshold(committee, identities, committee.Statements().EncodeSeal(result.Header.ComputeID()))}
		},
	})
}

func TestEpochEndsOnce(t *testing.T) {
	transition := makeTransition(t, makeChange())
	closing := transition.Block.Header
	closing.Height++
	for name, payload := range map[string]*Payload{
		"second end":         &transition.Block.Payload,
		"seal above the end": {Seal: &Seal{Header: ResultHeader{Height: 2}}},
	} {
		if _, err := committee.Chain().ComputeChainState(&closing, payload); err == nil {
			t.Errorf("%s: no error, expected one", name)
		}
	}
}

func FuzzCheckChange(f *testing.F) {
	change := makeChange()
	addLeaving(change, peer.Verifier, 1)
	addJoining(change, peer.Verifier, 1)
	f.Add(makeTransition(f, change).ChangeData)
	f.Add([]byte(`{"version":1,"share_keys":[null],"entries":[{"role":"worker"}]}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		change, err := ParseChange(data)
		if err != nil || committee.Changes().CheckChange(change, &ChainState{}) != nil {
			return
		}
		if _, err := committee.Changes().ApplyTransition(makeTransition(t, change)); err != nil {
			t.Fatalf("an approved change gives no epoch: %v", err)
		}
	})
}

func TestOnlyAChangeWithShareKeysIsAResharing(t *testing.T) {
	change := makeChange()
	unchanged, err := committee.Changes().ApplyTransition(makeTransition(t, change))
	require.NoError(t, err)
	require.Nil(t, unchanged.FindLatestResharing())
	change.ShareKeys = committee.ShareKeys
	reshared, err := committee.Changes().ApplyTransition(makeTransition(t, change))
	require.NoError(t, err)
	later := &Committee{Previous: reshared, ShareKeys: reshared.ShareKeys}
	require.Same(t, reshared, later.FindLatestResharing())
}
