// Command feeder sends a workload straight to the collectors of a development network, and awaits no receipt.
// It costs a small part of a gateway and remint load, so a few machines can saturate an executor.
package main

import (
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/assembly/genesisfile"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/devkeys"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/host"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/transport"
	"github.com/remint/remint/internal/tool/load"
)

// setupTime precedes the schedule, for the connections and then for the workload's setup.
const setupTime = 2 * time.Second

func main() {
	config := load.Config{
		Workload: "drop", Warmup: 2 * time.Second, CopyCount: 1, Timeout: load.DefaultTimeout, Seed: rand.Uint64(),
	}
	genesisPath := flag.String("genesis", "", "the genesis file")
	startAt := flag.Int64("start-at", 0, "the Unix time before which nothing is sent")
	flag.Float64Var(&config.Rate, "rate", 1000, "transactions per second, after 2 s at half that rate")
	flag.DurationVar(&config.Duration, "duration", 10*time.Second, "time at the full rate")
	flag.Parse()
	config.WarmupRate = config.Rate / 2
	err := runFeeder(*genesisPath, config, time.Unix(*startAt, 0))
	if err != nil {
		log.Fatal(err)
	}
}

func runFeeder(genesisPath string, config load.Config, startAt time.Time) error {
	committee, err := genesisfile.Load(genesisPath)
	if err != nil {
		return err
	}
	setup, scheduled, err := load.GenerateSubmissions(config, committee.AccountCount)
	if err != nil {
		return err
	}
	setupRequests, requests := signRequests(committee, setup), signRequests(committee, scheduled)
	time.Sleep(time.Until(startAt))
	hostConfig := host.Config{Self: peer.ID{Role: peer.Gateway}, ChainID: committee.GenesisHash}
	_, hostConfig.Key, _ = ed25519.GenerateKey(nil) // It never fails with the default source.
	collectors := committee.ListIDs(peer.Collector)
	for index, member := range committee.Collectors {
		entry := transport.Peer{ID: collectors[index], Address: member.Address, Key: member.NodeKey}
		hostConfig.Peers = append(hostConfig.Peers, entry)
	}
	ctx, cancel := context.WithTimeout(context.Background(), setupTime+config.Warmup+config.Duration)
	defer cancel()
	refusedCount := 0
	defer func() { fmt.Printf("%d of %d requests were refused or cut\n", refusedCount, len(requests)) }()
	return host.Run(ctx, hostConfig, func(env node.Env) error {
		env.Connect(collectors...)
		node.Handle(env, func(peer.ID, *protocol.SubmitReply) {}, peer.Collector)
		node.Handle(env, func(peer.ID, *protocol.SubmitRefusal) { refusedCount++ }, peer.Collector)
		for _, request := range setupRequests {
			env.After(setupTime/2, func() { env.Send(request, collectors[0]) })
		}
		for index, request := range requests {
			dueTime := setupTime + scheduled[index*protocol.MaxBatchTransactions].DueTime
			env.After(dueTime, func() { env.Send(request, collectors[index%len(collectors)]) })
		}
		fmt.Println("started")
		return nil
	})
}

// signRequests signs submissions on all cores, and divides them into full requests.
func signRequests(committee *protocol.Committee, submissions []load.Submission) []*protocol.SubmitRequest {
	// As in the client, the nonces of an account ascend from a random boundary of a state leaf.
	firstNonce, usedCounts := rand.Uint64N(1<<44)<<8, map[uint64]uint64{}
	nonces := make([]uint64, len(submissions))
	for index, submission := range submissions {
		nonces[index] = firstNonce + usedCounts[submission.Account]
		usedCounts[submission.Account]++
	}
	expiryMs := uint64(time.Now().Add(client.DefaultLifetime).UnixMilli())
	signed := make([]protocol.RawTransaction, len(submissions))
	parallel.ForEach(len(signed), func(index int) {
		submission := &submissions[index]
		transaction := protocol.Transaction{
			ChainID: committee.ChainID, Account: submission.Account, Payload: submission.Operation.Encode(),
			Nonce: nonces[index], HasExpiringNonce: true, ExpiryMs: expiryMs,
		}
		signed[index] = transaction.Sign(devkeys.DeriveAccountKey(committee.DevelopmentSeed, submission.Account))
	})
	var requests []*protocol.SubmitRequest
	for batch := range slices.Chunk(signed, protocol.MaxBatchTransactions) {
		requests = append(requests, &protocol.SubmitRequest{RequestID: uint64(len(requests)), Transactions: batch})
	}
	return requests
}
