package main

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
	"github.com/remint/remint/internal/runtime/transport"
	"github.com/remint/remint/internal/wire"
)

const maxControlBytes, maxMessageBytes = 1 << 10, 1 << 20

type payload struct{ data []byte }

func (p *payload) Code(c *wire.Codec) { c.Bytes(&p.data, maxMessageBytes) }

// Spec selects the bulk lane for the sizes of batches, proposals and chunks.
func (p *payload) Spec() wire.MessageSpec {
	return wire.MessageSpec{Type: 1, Bulk: len(p.data) > maxControlBytes, MaxBytes: maxMessageBytes}
}

func makeKey(index int) ed25519.PrivateKey {
	seed := [ed25519.SeedSize]byte{byte(index), byte(index >> 8)}
	return ed25519.NewKeyFromSeed(seed[:])
}

func getReceiverAddress(index int) string {
	return net.JoinHostPort(*receiverHost, strconv.Itoa(basePort+index))
}

// listPeers returns the receivers, and then the sender.
func listPeers(receiverCount int) (peers []transport.Peer) {
	for index, id := range peer.ListIDs(peer.Consensus, receiverCount+1) {
		key := [32]byte(makeKey(index).Public().(ed25519.PublicKey))
		peers = append(peers, transport.Peer{ID: id, Address: getReceiverAddress(index), Key: key})
	}
	peers[receiverCount].Address = ""
	return peers
}

func startTransport(ctx context.Context, config transport.Config) (*transport.Transport, error) {
	config.Key, config.Router = makeKey(config.Self.Index), new(node.Router)
	config.Logger, config.Metrics = slog.Default(), prometheus.NewRegistry()
	config.Router.Register(node.Route{
		Spec: new(payload).Spec(), Senders: []peer.Role{peer.Consensus},
		New: func() node.Message { return new(payload) },
	})
	started, err := transport.New(ctx, config)
	if err == nil {
		go started.Run()
	}
	return started, err
}

// startReceivers starts one node for each connection, and calls receive concurrently for their messages.
func startReceivers(ctx context.Context, connectionCount int, receive func([]byte)) error {
	peers := listPeers(connectionCount)
	for _, self := range peers[:connectionCount] {
		listener, err := net.Listen("tcp", self.Address)
		if err != nil {
			return err
		}
		_, err = startTransport(ctx, transport.Config{
			Self: self.ID, Listener: listener, Peers: peers,
			Receive: func(_ peer.ID, message node.Message, release func()) {
				receive(message.(*payload).data)
				release()
			},
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// dialReceivers returns a function that sends a message on the connection with an index.
func dialReceivers(ctx context.Context, connectionCount int) (func(int, []byte), error) {
	peers := listPeers(connectionCount)
	sender, err := startTransport(ctx, transport.Config{Self: peers[connectionCount].ID, Peers: peers})
	if err != nil {
		return nil, err
	}
	sender.Connect(peer.ListIDs(peer.Consensus, connectionCount)...)
	return func(connection int, message []byte) { sender.Send(&payload{message}, peers[connection].ID) }, nil
}
