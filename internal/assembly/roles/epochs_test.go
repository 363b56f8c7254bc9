package roles

import (
	"net/http"
	"testing"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/testing/simulation"
)

// genesisHost is an epoch.Host without storage or keys.
type genesisHost struct{}

func (genesisHost) AddMembers(committee *protocol.Committee) (ids [peer.Gateway][]peer.ID) {
	for role := range peer.Gateway {
		ids[role] = committee.ListIDs(role)
	}
	return ids
}

func (genesisHost) GetRetainedEpochs() (uint64, epoch.RetainedEpochs) { return 0, nil }

func (genesisHost) QueryTransition(protocol.Member, uint64, func(*protocol.Transition)) {}

func (genesisHost) SaveCommittee(*protocol.Committee) error { return nil }

func (genesisHost) LoadIdentity(*protocol.Committee) (protocol.Identity, error) {
	return protocol.Identity{}, nil
}

func TestSuperviseReturnsNoReferenceToFirstRole(t *testing.T) {
	genesis, identities := devkeys.Deal(protocol.Hash{}, devkeys.Size{Clusters: 1, ClusterSize: 1, Consensus: 1, Executors: 1, Verifiers: 1})
	committee, err := protocol.NewCommittee(genesis)
	if err != nil {
		t.Fatal(err)
	}
	id, handler := peer.ID{Role: peer.Executor}, http.NewServeMux()
	startRole := func(node.Env, Config) (Running, error) { return Running{Role: new(int), Handler: handler}, nil }
	env := simulation.NewWorld(1, simulation.Options{}).AddNode(id, nil).Env()
	running, err := Supervise(env, Config{Committee: committee, Identity: identities[id]}, genesisHost{}, startRole)
	if err != nil {
		t.Fatal(err)
	}
	if running.Role != nil || running.Handler != handler || running.CheckReady() != nil {
		t.Errorf("running=%+v, expected a ready node with the role's Handler and a nil Role", running)
	}
}
