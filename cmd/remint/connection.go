package main

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/runtime/gatewayurl"
	"github.com/remint/remint/internal/tool/devnet"
)

// connection selects the network of a client command.
type connection struct {
	directory, genesisPath, caPath string
	config                         client.Config
	// isOffline makes the gateways optional.
	isOffline bool
}

// addConnectionFlags adds the flags that select the network and configure the client.
func addConnectionFlags(command *cobra.Command) *connection {
	c, flags := addGatewayFlags(command), command.Flags()
	flags.StringVar(&c.directory, "dir", "", "the network's `DIRECTORY`, which supplies the defaults of --genesis, --gateway and --ca-file")
	flags.IntVar(&c.config.PreferredCount, "prefer", 0, "use only the first `N` gateways until they fail (default: all)")
	flags.DurationVar(&c.config.MaxStaleness, "max-staleness", client.DefaultMaxStaleness, "greatest age of a seal that counts as the latest")
	flags.BoolVar(&c.config.TrustLocalClock, "trust-clock", false,
		"measure --max-staleness by this machine's clock, and never ask for a time proof")
	return c
}

// addGatewayFlags adds the flags that select a network without its directory.
func addGatewayFlags(command *cobra.Command) *connection {
	c, flags := &connection{}, command.Flags()
	flags.StringVar(&c.genesisPath, "genesis", "", "the genesis `FILE`")
	c.addEndpointFlags(flags)
	return c
}

// addEndpointFlags adds the flags that select the gateways.
func (c *connection) addEndpointFlags(flags *pflag.FlagSet) {
	flags.StringArrayVar(&c.config.Gateways, "gateway", nil, "a gateway's `URL` (repeatable)")
	flags.StringVar(&c.caPath, "ca-file", "", "a PEM `FILE` with the authorities of https gateways, instead of the system's")
}

// fetchCommittee returns the latest epoch that a gateway proves.
func (c *connection) fetchCommittee(ctx context.Context) (*client.Committee, error) {
	ledger, err := c.openClient()
	if err != nil {
		return nil, err
	}
	defer ledger.Close()
	return ledger.GetCommittee(ctx)
}

// setClientAction adds the connection flags to command, and makes it run action with an open client.
func setClientAction(command *cobra.Command, action func(ledger *client.Client) error) {
	network := addConnectionFlags(command)
	command.RunE = func(*cobra.Command, []string) error {
		ledger, err := network.openClient()
		if err != nil {
			return err
		}
		defer ledger.Close()
		return action(ledger)
	}
}

// openClient completes c.config and returns a client for the selected network. The caller closes it.
func (c *connection) openClient() (*client.Client, error) {
	genesisPath, config := c.genesisPath, &c.config
	if c.directory == "" && (genesisPath == "" || len(config.Gateways) == 0 && !c.isOffline) {
		return nil, errors.New("no network selected: expected --dir DIRECTORY, or --genesis FILE and --gateway URL")
	}
	var gateways []string
	for _, list := range config.Gateways {
		gateways = append(gateways, gatewayurl.SplitList(list)...)
	}
	config.Gateways = gateways
	if genesisPath == "" {
		genesisPath = filepath.Join(c.directory, genesisfile.GenesisName)
	}
	genesisFile, err := os.ReadFile(genesisPath)
	if err != nil {
		return nil, fmt.Errorf("read genesis: %w", err)
	}
	if len(config.Gateways) == 0 && c.directory != "" {
		manifest, err := devnet.ReadManifest(c.directory)
		if err == nil {
			config.Gateways = manifest.Gateways
		} else if !c.isOffline {
			return nil, err
		}
	}
	if c.caPath != "" {
		if config.RootCAs, err = readCertificatePool(c.caPath); err != nil {
			return nil, fmt.Errorf("--ca-file: %w", err)
		}
	} else if c.directory != "" {
		if config.RootCAs, err = readCertificatePool(filepath.Join(c.directory, devnet.AuthorityName)); err != nil && !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	ledger, err := client.New(genesisFile, *config)
	if err != nil {
		return nil, fmt.Errorf("open the network of %s: %w", genesisPath, err)
	}
	return ledger, nil
}

func readCertificatePool(path string) (*x509.CertPool, error) {
	data, err := fileio.ReadPEM(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}
