package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/types"

	"github.com/remint/remint/internal/protocol"
)

const (
	specFile         = "network.json"
	validatorKeyFile = "validator_key.json"
	signerStateFile  = "signer_state.json"
)

// All keys derive from public constants, so that each machine can generate the same network.
var (
	chainID     = protocol.ChainID{'c', 'o', 'm', 'e', 't'}
	accountSeed = protocol.Hash{1}
	genesisTime = time.Date(2020, time.January, 1, 0, 0, 0, 0, time.UTC)
)

func deriveKey(purpose string, index int) ed25519.PrivKey {
	return ed25519.GenPrivKeyFromSecret(fmt.Appendf(nil, "cometbench %s %d", purpose, index))
}

// networkSpec is the content of specFile. Only Index differs between validators.
type networkSpec struct {
	Index                int      `json:"index"`
	Validators           []string `json:"validators"`
	AccountCount         uint64   `json:"account_count"`
	Work                 uint64   `json:"work"`
	MaxBlockTransactions int64    `json:"max_block_transactions"`
	// Gossip lets a client send to one validator instead of all. It is off by default because it
	// takes CPU time from the contract; see journal/cometbft-baseline.md.
	Gossip bool `json:"gossip"`
}

// endpoint is the address of a validator.
type endpoint struct{ host, peerPort, clientPort string }

func parseEndpoints(addresses []string) (endpoints []endpoint, err error) {
	if len(addresses) == 0 {
		return nil, errors.New("validators is empty, expected at least one HOST:PORT")
	}
	for _, address := range addresses {
		host, portText, _ := net.SplitHostPort(address)
		port, err := strconv.Atoi(portText)
		if err != nil || host == "" || port < 1 || port > 65534 {
			return nil, fmt.Errorf("validator=%q, expected HOST:PORT with a port from 1 to 65534", address)
		}
		endpoints = append(endpoints, endpoint{host, portText, strconv.Itoa(port + 1)})
	}
	return endpoints, nil
}

func (s *networkSpec) validate() error {
	_, err := parseEndpoints(s.Validators)
	switch {
	case err != nil:
		return err
	case s.Index < 0 || s.Index >= len(s.Validators):
		return fmt.Errorf("index=%d, expected 0 to %d", s.Index, len(s.Validators)-1)
	case s.AccountCount == 0:
		return errors.New("accounts=0, expected at least 1")
	case s.MaxBlockTransactions < 1:
		return fmt.Errorf("block-transactions=%d, expected at least 1", s.MaxBlockTransactions)
	}
	return nil
}

// generateNetwork writes one data directory for each validator. It fails if one exists.
func generateNetwork(outputDirectory string, spec networkSpec) error {
	if err := spec.validate(); err != nil {
		return err
	}
	if err := os.MkdirAll(outputDirectory, 0o755); err != nil {
		return err
	}
	for spec.Index = range spec.Validators {
		directory := getDataDirectory(outputDirectory, spec.Index)
		encoded, err := json.Marshal(spec)
		if err != nil {
			return err
		}
		if err := os.Mkdir(directory, 0o700); err != nil {
			return err
		}
		if err := os.WriteFile(filepath.Join(directory, specFile), encoded, 0o600); err != nil {
			return err
		}
		key := deriveKey("validator", spec.Index)
		privval.NewFilePV(key, filepath.Join(directory, validatorKeyFile), filepath.Join(directory, signerStateFile)).Save()
	}
	return nil
}

func getDataDirectory(outputDirectory string, index int) string {
	return filepath.Join(outputDirectory, fmt.Sprintf("node%d", index))
}

func (s *networkSpec) makeGenesis() (*types.GenesisDoc, error) {
	genesis := &types.GenesisDoc{ChainID: "cometbench", GenesisTime: genesisTime, ConsensusParams: types.DefaultConsensusParams()}
	// Each transaction costs one unit of gas, and only gas limits a block.
	genesis.ConsensusParams.Block = types.BlockParams{MaxBytes: types.MaxBlockSizeBytes, MaxGas: s.MaxBlockTransactions}
	for index := range s.Validators {
		genesis.Validators = append(genesis.Validators, types.GenesisValidator{PubKey: deriveKey("validator", index).PubKey(), Power: 1})
	}
	return genesis, genesis.ValidateAndComplete()
}
