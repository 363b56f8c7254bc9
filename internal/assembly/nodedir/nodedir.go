// Package nodedir defines the directory of one node: config.json, keys.json, launch, joined, origin, epochs/, changes/ and data/.
package nodedir

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"reflect"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

const (
	formatVersion = 1
	configName    = "config.json"
	keysName      = "keys.json"
)

// Partner is a worker of this executor, the executor of this worker, or an upstream of this gateway.
type Partner struct {
	Address string          `json:"address,omitempty"`
	NodeKey eddsa.PublicKey `json:"node_key"`
}

// Archive locates the external archive: a Directory, or the URL of an S3-compatible bucket.
type Archive struct {
	Directory       string `json:"directory,omitempty"`
	URL             string `json:"url,omitempty"`
	Region          string `json:"region,omitempty"`
	CredentialsFile string `json:"credentials_file,omitempty"`
	// SegmentHeights, if not 0, shortens the segments of a development network.
	SegmentHeights uint64 `json:"segment_heights,omitempty"`
}

// Config is the content of config.json. Relative paths start at the node's directory.
type Config struct {
	Version int       `json:"version"`
	Role    peer.Role `json:"role"`
	// GenesisFile is required. AccountsFile is read by executors and gateways.
	GenesisFile  string `json:"genesis_file"`
	AccountsFile string `json:"accounts_file,omitempty"`
	// GenesisHash, if set, is the only genesis that the node accepts.
	GenesisHash protocol.Hash `json:"genesis_hash,omitzero"`
	// RetainedHeights is the least number of recent sealed heights that an executor or a gateway
	// keeps. 0 keeps all, or a default number with an Archive.
	RetainedHeights uint64 `json:"retained_heights,omitempty"`
	// Archive, if not nil, receives the sealed blocks of an executor or a gateway.
	Archive *Archive `json:"archive,omitempty"`
	// PreferSnapshot makes an executor or a gateway that starts behind fetch the state before old blocks.
	PreferSnapshot bool `json:"prefer_snapshot,omitempty"`
	// StateCacheMebibytes, if not 0, replaces the default size of the state cache of an executor or a gateway.
	StateCacheMebibytes uint32 `json:"state_cache_mib,omitempty"`
	// Epoch is not 0 once the node has asked to join a running network.
	Epoch uint64 `json:"epoch,omitempty"`
	// Listen is the address for peers or, on a gateway, for clients.
	Listen string `json:"listen"`
	// FollowerListen, if set, is the address at which a gateway serves the gateways that follow it.
	FollowerListen string `json:"follower_listen,omitempty"`
	// Upstreams holds the gateways that this one follows in place of the members, by their FollowerListen.
	Upstreams []Partner `json:"upstreams,omitempty"`
	// TLSCertificateFile and TLSKeyFile make a gateway serve HTTPS.
	TLSCertificateFile string `json:"tls_certificate_file,omitempty"`
	TLSKeyFile         string `json:"tls_key_file,omitempty"`
	// TrustedProxies holds the IP addresses and networks from which a gateway accepts X-Forwarded-For.
	TrustedProxies []string `json:"trusted_proxies,omitzero"`
	// ClientMemoryMebibytes replaces the default of the memory that a gateway's clients may hold, unless it is 0.
	ClientMemoryMebibytes uint32 `json:"client_memory_mib,omitzero"`
	// MonitorListen, if set, is the address of /metrics, /healthz and /readyz.
	MonitorListen string    `json:"monitor_listen,omitempty"`
	Partners      []Partner `json:"partners,omitempty"`
}

// keysFile is the content of keys.json.
type keysFile struct {
	Version  int             `json:"version"`
	Network  string          `json:"network,omitempty"`
	NodeSeed protocol.Hash   `json:"node_seed"`
	VoteKey  *bls.PrivateKey `json:"vote_key,omitempty"`
	ShareKey *bls.PrivateKey `json:"share_key,omitempty"`
}

// Directory is a loaded node directory.
type Directory struct {
	Path     string
	Config   Config
	Identity protocol.Identity
	// Network names the network that the keys were made for. It is empty for development keys.
	Network string
}

// Write creates or updates the configuration and keys. Only the owner can read them.
func (d *Directory) Write() error {
	if err := os.MkdirAll(d.Path, 0o700); err != nil {
		return err
	}
	keys := keysFile{
		Version: formatVersion, Network: d.Network,
		NodeSeed: d.Identity.NodeKey.Seed(), VoteKey: d.Identity.VoteKey, ShareKey: d.Identity.ShareKey,
	}
	if err := updateFile(d.ResolvePath(keysName), keys); err != nil {
		return err
	}
	d.Config.Version = formatVersion
	return updateFile(d.ResolvePath(configName), d.Config)
}

// updateFile makes the file at path, or the target of that link, hold value. It leaves a file that already does,
// which may be read-only.
func updateFile[T any](path string, value T) error {
	var stored T
	if fileio.ReadJSON(path, &stored) == nil && reflect.DeepEqual(stored, value) {
		return nil
	}
	target, err := fileio.ResolveLinks(path)
	if err != nil {
		return err
	}
	return fileio.WriteJSON(target, value, 0o600)
}

func (d *Directory) readKeys() (keys keysFile, err error) {
	err = readVersionedFile(d.ResolvePath(keysName), &keys, &keys.Version)
	return keys, err
}

// Load reads the node directory at path.
func Load(path string) (*Directory, error) {
	d := &Directory{Path: path}
	keys, keysErr := d.readKeys()
	if err := cmp.Or(readVersionedFile(d.ResolvePath(configName), &d.Config, &d.Config.Version), keysErr); err != nil {
		return nil, fmt.Errorf("load node directory: %w", err)
	}
	d.Network = keys.Network
	d.Identity = protocol.Identity{NodeKey: eddsa.NewPrivateKey(keys.NodeSeed), VoteKey: keys.VoteKey, ShareKey: keys.ShareKey}
	return d, nil
}

// readVersionedFile decodes the file at path into value, of which version is a field. Another version
// is reported before other errors, which it may explain.
func readVersionedFile(path string, value any, version *int) error {
	*version = formatVersion
	err := fileio.ReadJSON(path, value)
	if *version != formatVersion {
		return fmt.Errorf("%s has version %d, expected %d", path, *version, formatVersion)
	}
	return err
}

// ResolvePath returns the location of a path from the configuration. An empty path stays empty.
func (d *Directory) ResolvePath(path string) string {
	if path == "" || filepath.IsAbs(path) {
		return path
	}
	return filepath.Join(d.Path, path)
}

// GetDataPath returns the directory that holds all state of the node.
func (d *Directory) GetDataPath() string { return d.ResolvePath("data") }
