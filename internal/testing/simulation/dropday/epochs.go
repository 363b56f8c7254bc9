//go:build byzantine && fakecrypto

package dropday

import (
	"encoding/json"
	"time"

	"github.com/remint/remint/internal/assembly/roles"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/epoch"
	"github.com/remint/remint/internal/runtime/node"
)

// epochScenario is the only scenario whose roles run under a supervisor.
const epochScenario = "epoch"

// scheduleEpochChange makes all operators approve a change among the same members after half of period.
func (n *network) scheduleEpochChange(period time.Duration) {
	data, _ := json.Marshal(&protocol.Change{ // No field of a Change can fail.
		Version: protocol.Version, GenesisHash: n.committee.GenesisHash, Epoch: 1, ClusterSize: n.size.ClusterSize,
	})
	n.world.After(period/2, func() { n.approvedChanges = [][]byte{data} })
}

// superviseRole runs the role of m in each epoch.
func (n *network) superviseRole(env node.Env, m *member, config roles.Config, behavior string) error {
	host := &epochHost{genesis: n.committee, identity: config.Identity}
	config.ListChanges = func() [][]byte {
		if m.epoch > 0 {
			return nil
		}
		return n.approvedChanges
	}
	_, err := roles.Supervise(env, config, host, func(epochEnv node.Env, epochConfig roles.Config) (roles.Running, error) {
		err := m.startRole(epochEnv, epochConfig, behavior, n.coreCount)
		m.epoch = epochConfig.Committee.Epoch
		return roles.Running{Role: m.role}, err
	})
	return err
}

// epochHost implements epoch.Host for changes that keep the members and their keys. It takes no time to save an epoch.
type epochHost struct {
	genesis  *protocol.Committee
	identity protocol.Identity
}

func (h *epochHost) AddMembers(committee *protocol.Committee) (ids [peer.Gateway][]peer.ID) {
	for role := range peer.Gateway {
		ids[role] = committee.ListIDs(role)
	}
	// Only the collectors get new indexes.
	for index, collector := range committee.Collectors {
		ids[peer.Collector][index].Index = protocol.FindKey(h.genesis.Collectors, collector.NodeKey)
	}
	return ids
}

func (h *epochHost) LoadIdentity(*protocol.Committee) (protocol.Identity, error) {
	return h.identity, nil
}

func (*epochHost) SaveCommittee(*protocol.Committee) error { return nil }

func (*epochHost) GetRetainedEpochs() (uint64, epoch.RetainedEpochs) { return 0, nil }

func (*epochHost) QueryTransition(protocol.Member, uint64, func(*protocol.Transition)) {}
