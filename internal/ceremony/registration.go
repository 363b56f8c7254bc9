package ceremony

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"strconv"

	"github.com/remint/remint/internal/bls"
	"github.com/remint/remint/internal/ceremony/dkg"
	"github.com/remint/remint/internal/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/genesisfile"
	"github.com/remint/remint/internal/nodedir"
	"github.com/remint/remint/internal/peer"
	"github.com/remint/remint/internal/protocol"
)

const (
	// RegistrationName is the file in a node's directory that its operator publishes.
	RegistrationName = "registration.json"
	// maxLabelBytes bounds the network name, the address and the site.
	maxLabelBytes = 260
)

// Registration is a node's signed request to be in the genesis of a network.
type Registration struct {
	Version int       `json:"version"`
	Network string    `json:"network"`
	Role    peer.Role `json:"role"`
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
	return statement
}

func hasVoteKey(role peer.Role) bool { return role == peer.Consensus || role == peer.Verifier }

// Verify checks that the registration is complete, is for network, and is signed by its keys.
func (r *Registration) Verify(network string) error {
	switch {
	case r.Version != formatVersion:
		return fmt.Errorf("registration has version %d, expected %d", r.Version, formatVersion)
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
	_, err := makeListenAddress(r.Address)
	return err
}

// makeListenAddress validates the address at which others reach a node, and returns the address on
// which it listens: the same port on all interfaces, unless address is on loopback.
func makeListenAddress(address string) (string, error) {
	host, port, splitErr := net.SplitHostPort(address)
	number, portErr := strconv.ParseUint(port, 10, 16)
	ip, _ := netip.ParseAddr(host) // A host name gives the zero Addr.
	if splitErr != nil || portErr != nil || number == 0 || host == "" || ip.IsUnspecified() {
		return "", fmt.Errorf("address=%q, expected a HOST:PORT at which others reach the node", address)
	}
	if ip.IsLoopback() || host == "localhost" {
		return address, nil
	}
	return ":" + port, nil
}

// NodeSpec describes a node to create.
type NodeSpec struct {
	Network       string
	Role          peer.Role
	Address, Site string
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
	if spec.Network == "" {
		return nil, errors.New("network is empty, expected the name of the network")
	}
	if (spec.Role == peer.Worker) != (spec.ExecutorPath != "") {
		return nil, fmt.Errorf("role=%s and executor=%q: exactly a worker names the directory of its executor", spec.Role, spec.ExecutorPath)
	}
	listen, err := makeListenAddress(spec.Address)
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
	switch spec.Role {
	case peer.Gateway:
		return directory, directory.Write()
	case peer.Worker:
		return directory, writeWorker(directory, spec)
	}
	return directory, writeRegisteredNode(directory, spec)
}

func generateSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}

func signRegistration(identity protocol.Identity, spec NodeSpec) (Registration, error) {
	registration := Registration{
		Version: formatVersion, Network: spec.Network, Role: spec.Role,
		Member: protocol.Member{Address: spec.Address, Site: spec.Site, NodeKey: identity.NodeKey.Public()},
	}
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
	registration, err := signRegistration(directory.Identity, spec)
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
	if err := worker.Write(); err != nil {
		return err
	}
	executor.Config.Partners = append(executor.Config.Partners, nodedir.Partner{Address: spec.Address, NodeKey: worker.Identity.NodeKey.Public()})
	return executor.Write()
}
