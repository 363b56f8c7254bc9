package main

import (
	"context"
	"io"
	"net"
	"path/filepath"
	"strings"
	"time"

	"github.com/cometbft/cometbft/config"
	"github.com/cometbft/cometbft/libs/log"
	"github.com/cometbft/cometbft/node"
	"github.com/cometbft/cometbft/p2p"
	"github.com/cometbft/cometbft/privval"
	"github.com/cometbft/cometbft/proxy"

	"github.com/remint/remint/internal/fileio"
	"github.com/remint/remint/internal/protocol"
)

// mempoolSize is the number of transactions that Remint's ordering window also admits.
const mempoolSize = 250_000

// runNode runs the validator of dataDirectory until ctx ends. It writes errors to output.
func runNode(ctx context.Context, dataDirectory, listenHost string, output io.Writer) error {
	var spec networkSpec
	if err := fileio.ReadJSON(filepath.Join(dataDirectory, specFile), &spec); err != nil {
		return err
	}
	if err := spec.validate(); err != nil {
		return err
	}
	endpoints, _ := parseEndpoints(spec.Validators)
	own := endpoints[spec.Index]
	server := newClientServer(spec.AccountCount)
	app, err := newApplication(&spec, server.publishBlock)
	if err != nil {
		return err
	}
	settings := makeConfig(&spec, dataDirectory, net.JoinHostPort(listenHost, own.peerPort))
	// With one mutex for each ABCI connection, CheckTx does not wait for the execution of a block.
	validator, err := node.NewNodeWithContext(ctx, settings,
		privval.LoadFilePV(filepath.Join(dataDirectory, validatorKeyFile), filepath.Join(dataDirectory, signerStateFile)),
		&p2p.NodeKey{PrivKey: deriveKey("node", spec.Index)}, proxy.NewConnSyncLocalClientCreator(app), spec.makeGenesis,
		config.DefaultDBProvider, node.DefaultMetricsProvider(settings.Instrumentation),
		log.NewFilter(log.NewTMLogger(log.NewSyncWriter(output)), log.AllowError()))
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", net.JoinHostPort(listenHost, own.clientPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	if err := validator.Start(); err != nil {
		return err
	}
	go server.acceptClients(ctx, listener, validator.Mempool())
	<-ctx.Done()
	return validator.Stop()
}

// makeConfig removes each default that would limit throughput. The consensus log, the signer's state
// and the block store still sync to disk.
func makeConfig(spec *networkSpec, dataDirectory, listenAddress string) *config.Config {
	c := config.DefaultConfig()
	c.DBPath, c.P2P.AddrBook = ".", "address_book.json"
	c.SetRoot(dataDirectory)
	c.RPC.ListenAddress, c.TxIndex.Indexer, c.Storage.DiscardABCIResponses = "", "null", true

	// Only the validator with the higher index dials, so that two connections do not collide.
	var peers []string
	for index, address := range spec.Validators[:spec.Index] {
		peers = append(peers, p2p.IDAddressString(p2p.PubKeyToID(deriveKey("node", index).PubKey()), address))
	}
	c.P2P.ListenAddress, c.P2P.PersistentPeers = "tcp://"+listenAddress, strings.Join(peers, ",")
	c.P2P.PexReactor, c.P2P.AddrBookStrict, c.P2P.AllowDuplicateIP = false, false, true
	c.P2P.SendRate, c.P2P.RecvRate, c.P2P.MaxPacketMsgPayloadSize = 2<<30, 2<<30, 64<<10
	c.P2P.FlushThrottleTimeout = 0

	c.Mempool.Broadcast, c.Mempool.Recheck = spec.Gossip, false
	c.Mempool.Size, c.Mempool.CacheSize, c.Mempool.MaxTxBytes = mempoolSize, 2*mempoolSize, protocol.MaxTransactionBytes

	c.Consensus.TimeoutCommit, c.Consensus.SkipTimeoutCommit = 0, true
	c.Consensus.PeerGossipSleepDuration = 2 * time.Millisecond
	return c
}
