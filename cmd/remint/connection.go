package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/devnet"
	"github.com/remint/remint/internal/genesisfile"
)

// connection selects the network of a client command.
type connection struct {
	directory, genesisPath string
	config                 client.Config
}

// addConnectionFlags adds --dir, --genesis, --gateway, --prefer and --max-staleness to command.
func addConnectionFlags(command *cobra.Command) *connection {
	c, flags := &connection{}, command.Flags()
	flags.StringVar(&c.directory, "dir", "", "the network's `DIRECTORY`, which supplies the genesis file and the gateways")
	flags.StringVar(&c.genesisPath, "genesis", "", "the genesis `FILE`, instead of the one in --dir")
	flags.StringSliceVar(&c.config.Gateways, "gateway", nil, "a gateway's `URL`, instead of those in --dir (repeatable)")
	flags.IntVar(&c.config.PreferredCount, "prefer", 0, "use only the first `N` gateways until they fail (default: all)")
	flags.DurationVar(&c.config.MaxStaleness, "max-staleness", client.DefaultMaxStaleness, "greatest age of a seal that counts as the latest")
	return c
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

// openClient returns a client for the selected network. The caller closes it.
func (c *connection) openClient() (*client.Client, error) {
	genesisPath, config := c.genesisPath, c.config
	if c.directory == "" && (genesisPath == "" || len(config.Gateways) == 0) {
		return nil, errors.New("no network selected: expected --dir DIRECTORY, or --genesis FILE and --gateway URL")
	}
	if genesisPath == "" {
		genesisPath = filepath.Join(c.directory, genesisfile.GenesisName)
	}
	genesisFile, err := os.ReadFile(genesisPath)
	if err != nil {
		return nil, fmt.Errorf("read genesis: %w", err)
	}
	if len(config.Gateways) == 0 {
		manifest, err := devnet.ReadManifest(c.directory)
		if err != nil {
			return nil, err
		}
		config.Gateways = manifest.Gateways
	}
	ledger, err := client.New(genesisFile, config)
	if err != nil {
		return nil, fmt.Errorf("open the network of %s: %w", genesisPath, err)
	}
	return ledger, nil
}
