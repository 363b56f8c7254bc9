package nodedir

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/httpserver"
	"github.com/remint/remint/internal/runtime/resources"
)

// Validate returns an error if the configuration is incomplete, or contradicts itself or the keys.
// Load does not call it, because a running node loads a file that its operator may be editing.
func (d *Directory) Validate() error {
	if err := cmp.Or(d.checkRole(), d.checkFiles(), d.Config.checkListeners(), d.Config.checkClientSettings(), d.checkPartners()); err != nil {
		return fmt.Errorf("%s: %w", d.ResolvePath(configName), err)
	}
	// An absent directory counts as empty, which one on an unmounted volume is not.
	return cmp.Or(fileio.CheckLinks(d.GetDataPath()), fileio.CheckLinks(d.ResolvePath(changesName)),
		fileio.CheckLinks(d.ResolvePath(genesisfile.EpochsName)))
}

// checkRole refuses the settings and keys of other roles.
func (d *Directory) checkRole() error {
	config, role := &d.Config, d.Config.Role
	for _, setting := range []struct {
		name             string
		isSet, isAllowed bool
	}{
		{"accounts_file", config.AccountsFile != "", role.HasState()},
		{"archive", config.Archive != nil, role.HasState()},
		{"prefer_snapshot", config.PreferSnapshot, role.HasState()},
		{"state_cache_mib", config.StateCacheMebibytes != 0, role.HasState()},
		{"tls_certificate_file", config.TLSCertificateFile != "", role == peer.Gateway},
		{"tls_key_file", config.TLSKeyFile != "", role == peer.Gateway},
		{"trusted_proxies", len(config.TrustedProxies) > 0, role == peer.Gateway},
		{"client_memory_mib", config.ClientMemoryMebibytes != 0, role == peer.Gateway},
		{"follower_listen", config.FollowerListen != "", role == peer.Gateway},
		{"upstreams", len(config.Upstreams) > 0, role == peer.Gateway},
		{"partners", len(config.Partners) > 0, role == peer.Executor || role == peer.Worker},
		{"vote_key in " + keysName, d.Identity.VoteKey != nil, role == peer.Consensus || role == peer.Verifier},
		{"share_key in " + keysName, d.Identity.ShareKey != nil, role == peer.Consensus},
	} {
		if setting.isSet && !setting.isAllowed {
			return fmt.Errorf("%s is set, but role=%s does not use it", setting.name, role)
		}
	}
	return nil
}

func (d *Directory) checkFiles() error {
	switch config := &d.Config; {
	case config.GenesisFile == "":
		return errors.New("genesis_file is empty, expected a path")
	case config.AccountsFile == "" && config.Role.HasState() && d.Network != "":
		return fmt.Errorf("accounts_file is not set, but role=%s needs it outside a development network", config.Role)
	case (config.TLSCertificateFile == "") != (config.TLSKeyFile == ""):
		return fmt.Errorf("tls_certificate_file=%q and tls_key_file=%q, expected both or neither", config.TLSCertificateFile, config.TLSKeyFile)
	}
	return nil
}

func (c *Config) checkListeners() error {
	listeners := []struct{ name, address string }{{"listen", c.Listen}, {"monitor_listen", c.MonitorListen}, {"follower_listen", c.FollowerListen}}
	for index, listener := range listeners {
		if index > 0 && listener.address == "" {
			continue
		}
		host, port, err := splitAddress(listener.name, listener.address)
		if err != nil {
			return err
		}
		for _, other := range listeners[:index] {
			otherHost, otherPort, err := splitAddress(other.name, other.address)
			if err == nil && port == otherPort && (host == otherHost || isWildcard(host) || isWildcard(otherHost)) {
				return fmt.Errorf("%s=%q and %s=%q, expected different ports", other.name, other.address, listener.name, listener.address)
			}
		}
	}
	return nil
}

func (c *Config) checkClientSettings() error {
	if minMiB := uint32(resources.MinClientBytes >> 20); c.ClientMemoryMebibytes != 0 && c.ClientMemoryMebibytes < minMiB {
		return fmt.Errorf("client_memory_mib=%d, expected at least %d", c.ClientMemoryMebibytes, minMiB)
	}
	_, err := httpserver.ParseProxies(c.TrustedProxies)
	return err
}

func (d *Directory) checkPartners() error {
	partners, isWorker := d.Config.Partners, d.Config.Role == peer.Worker
	if isWorker && len(partners) != 1 {
		return fmt.Errorf("partners has %d elements, expected 1: the executor of this worker", len(partners))
	}
	name, kind := "partners", "partner"
	if d.Config.Role == peer.Gateway {
		partners, name, kind = d.Config.Upstreams, "upstreams", "upstream"
	}
	hasKey, hasAddress := map[eddsa.PublicKey]bool{d.Identity.NodeKey.Public(): true}, map[string]bool{}
	for index, partner := range partners {
		switch err := CheckAddress(partner.Address); {
		case err != nil && (!isWorker || partner.Address != ""): // A worker does not dial its executor.
			return fmt.Errorf("%s[%d]: %w", name, index, err)
		case !partner.NodeKey.IsSecure():
			return fmt.Errorf("%s[%d]: node_key=%s is not a curve point or has small order", name, index, partner.NodeKey)
		case hasKey[partner.NodeKey] || hasAddress[partner.Address]:
			return fmt.Errorf("%s[%d]: node_key=%s or address=%q belongs to this node or an earlier %s", name, index, partner.NodeKey, partner.Address, kind)
		}
		hasKey[partner.NodeKey], hasAddress[partner.Address] = true, true
	}
	return nil
}
