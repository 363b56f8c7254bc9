package ceremony

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/assembly/nodedir"
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/dkg"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	// RegistrationName is the file in a node's directory that its operator publishes.
	RegistrationName = "registration.json"
	// maxLabelBytes bounds the network name, the address and the site.
	maxLabelBytes = 260
	// memberRegistrationVersion is the version of a Registration with an Epoch.
	memberRegistrationVersion = 2
	// operatorRegistrationVersion is the version of a Registration with an OperatorInfo.
	operatorRegistrationVersion = 3
)

// Registration is a node's signed request to join a network, or a member's request for an address, site and operator.
type Registration struct {
	Version int       `json:"version"`
	Network string    `json:"network"`
	Role    peer.Role `json:"role"`
	// Epoch is the only epoch into which a member's registration can move it. It is 0 for a joining node.
	Epoch uint64 `json:"epoch,omitempty"`
	// Member has no Cluster or ShareKey, because the ceremony assigns them.
	protocol.Member
	// EncryptionKey receives a consensus node's values in the key generation.
	EncryptionKey *bls.PublicKey  `json:"encryption_key,omitempty"`
	Signature     eddsa.Signature `json:"signature"`
}

func (r *Registration) makeStatement() []byte {
	statement := fmt.Appendf(nil, "remint/registration/v%d/%x/%s/%x/%x/%s", r.Version, r.Network, r.Role, r.Address, r.Site, r.NodeKey)
	for _, key := range []*bls.PublicKey{r.VoteKey, r.EncryptionKey} {
		if key != nil {
			statement = fmt.Appendf(statement, "/%x", key.Bytes())
		}
	}
	if r.Epoch != 0 {
		statement = fmt.Appendf(statement, "/epoch/%d", r.Epoch)
	}
	if r.Version == operatorRegistrationVersion {
		statement = fmt.Appendf(statement, "/operator/%x/%x", r.Operator, r.Contact)
	}
	return statement
}

// computeVersion returns the earliest version that has all fields of r.
func (r *Registration) computeVersion() int {
	switch {
	case r.OperatorInfo != protocol.OperatorInfo{}:
		return operatorRegistrationVersion
	case r.Epoch != 0:
		return memberRegistrationVersion
	}
	return formatVersion
}

func hasVoteKey(role peer.Role) bool { return role == peer.Consensus || role == peer.Verifier }

// Verify checks that the registration is complete, is for network, and is signed by its keys. The
// address is checked where it enters a roster or a proposal, so that existing ones stay valid.
func (r *Registration) Verify(network string) error {
	switch {
	case r.Version != r.computeVersion():
		return fmt.Errorf("registration has version %d, expected version %d for its epoch, operator and contact", r.Version, r.computeVersion())
	case r.Network != network:
		return fmt.Errorf("registration is for network %q, expected %q", r.Network, network)
	case r.Role >= peer.Gateway:
		return fmt.Errorf("role=%s does not register", r.Role)
	case r.Cluster != 0 || r.ShareKey != nil:
		return errors.New("registration has a cluster or share_key, which only the ceremony assigns")
	case (r.VoteKey != nil) != hasVoteKey(r.Role) || (r.EncryptionKey != nil) != (r.Role == peer.Consensus):
		return errors.New("exactly the consensus nodes and verifiers have a vote_key, and exactly the consensus nodes an encryption_key")
	case max(len(r.Network), len(r.Address), len(r.Site)) > maxLabelBytes:
		return fmt.Errorf("network, address and site must each have at most %d bytes", maxLabelBytes)
	case !r.NodeKey.IsSecure():
		return fmt.Errorf("node_key=%s is not a curve point or has small order: make keys with `remint keygen`", r.NodeKey)
	case !eddsa.Verify(r.NodeKey, r.makeStatement(), r.Signature):
		return fmt.Errorf("signature does not match node_key=%s: the registration was edited", r.NodeKey)
	case r.VoteKey != nil && !bls.VerifyPossession(r.VoteKey, r.Possession):
		return errors.New("possession is not a proof for vote_key")
	}
	return r.CheckText()
}

// NodeSpec describes a node to create.
type NodeSpec struct {
	Network       string
	Role          peer.Role
	Address, Site string
	protocol.OperatorInfo
	// Listen defaults to the port of Address. MonitorListen is optional.
	Listen, MonitorListen string
	// ExecutorPath is the directory of a worker's executor.
	ExecutorPath string
}

// CreateNode creates the node directory at path with new random keys. A role that is in the genesis
// gets a registration file. A worker is added to the configuration of its executor.
func CreateNode(path string, spec NodeSpec) (*nodedir.Directory, error) {
	if entries, err := os.ReadDir(path); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty: new keys need a new directory", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if spec.Network == "" || strings.TrimSpace(spec.Network) != spec.Network {
		return nil, fmt.Errorf("network=%q, expected the name of the network without surrounding white space", spec.Network)
	}
	if (spec.Role == peer.Worker) != (spec.ExecutorPath != "") {
		return nil, fmt.Errorf("role=%s and executor=%q: exactly a worker names the directory of its executor", spec.Role, spec.ExecutorPath)
	}
	if spec.Role >= peer.Gateway && spec.Site != "" {
		return nil, fmt.Errorf("site=%q, but role=%s does not register and has no site", spec.Site, spec.Role)
	}
	if spec.Role >= peer.Gateway && spec.OperatorInfo != (protocol.OperatorInfo{}) {
		return nil, fmt.Errorf("operator=%q and contact=%q, but role=%s does not register", spec.Operator, spec.Contact, spec.Role)
	}
	listen, err := nodedir.MakeListenAddress(spec.Address)
	if err != nil {
		return nil, err
	}
	if spec.Listen != "" {
		listen = spec.Listen
	}
	directory := &nodedir.Directory{
		Path: path, Network: spec.Network, Identity: protocol.Identity{NodeKey: eddsa.NewPrivateKey(generateSeed())},
		Config: nodedir.Config{Role: spec.Role, GenesisFile: genesisfile.GenesisName, Listen: listen, MonitorListen: spec.MonitorListen},
	}
	if hasVoteKey(spec.Role) {
		directory.Identity.VoteKey = bls.NewPrivateKey(generateSeed())
	}
	if spec.Role.HasState() {
		directory.Config.AccountsFile = genesisfile.AccountsName
	}
	if spec.Role == peer.Worker {
		return directory, writeWorker(directory, spec)
	}
	if err := directory.Validate(); err != nil {
		return nil, err
	}
	if spec.Role == peer.Gateway {
		return directory, directory.Write()
	}
	return directory, writeRegisteredNode(directory, spec)
}

func generateSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

func signRegistration(identity protocol.Identity, spec NodeSpec, epoch uint64) (Registration, error) {
	registration := Registration{
		Network: spec.Network, Role: spec.Role, Epoch: epoch,
		Member: protocol.Member{Address: spec.Address, Site: spec.Site, OperatorInfo: spec.OperatorInfo, NodeKey: identity.NodeKey.Public()},
	}
	registration.Version = registration.computeVersion()
	if identity.VoteKey != nil {
		registration.VoteKey, registration.Possession = identity.VoteKey.Public(), identity.VoteKey.ProvePossession()
	}
	if spec.Role == peer.Consensus {
		registration.EncryptionKey = dkg.DeriveEncryptionKey(identity.NodeKey).Public()
	}
	registration.Signature = identity.NodeKey.Sign(registration.makeStatement())
	return registration, registration.Verify(spec.Network)
}

func writeRegisteredNode(directory *nodedir.Directory, spec NodeSpec) error {
	registration, err := signRegistration(directory.Identity, spec, 0)
	if err != nil {
		return err
	}
	if err := directory.Write(); err != nil {
		return err
	}
	return fileio.WriteJSON(directory.ResolvePath(RegistrationName), registration, 0o644)
}

func writeWorker(worker *nodedir.Directory, spec NodeSpec) error {
	executor, err := nodedir.Load(spec.ExecutorPath)
	if err != nil {
		return err
	}
	if executor.Config.Role != peer.Executor || executor.Network != spec.Network {
		return fmt.Errorf("%s has role=%s and network=%q, expected an executor of %q", executor.Path, executor.Config.Role, executor.Network, spec.Network)
	}
	worker.Config.Partners = []nodedir.Partner{{NodeKey: executor.Identity.NodeKey.Public()}}
	executor.Config.Partners = append(executor.Config.Partners, nodedir.Partner{Address: spec.Address, NodeKey: worker.Identity.NodeKey.Public()})
	if err := errors.Join(worker.Validate(), executor.Validate()); err != nil {
		return err
	}
	if err := worker.Write(); err != nil {
		return err
	}
	return executor.Write()
}
