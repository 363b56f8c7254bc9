package main

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/gob"
	"io"
	"net"
	"sync"

	"github.com/cometbft/cometbft/mempool"
)

// maxQueuedReports bounds the unsent reports of a client. At the limit, the client is disconnected.
const maxQueuedReports = 1024

// clientServer replaces CometBFT's JSON-RPC, whose cost for each transaction would be taken from the
// contract. A client sends transactions, each after its big-endian 16-bit length. It receives a gob
// stream of the account count and then one blockReport for each committed block.
type clientServer struct {
	accountCount uint64
	mutex        sync.Mutex
	queues       map[net.Conn]chan *blockReport
}

func newClientServer(accountCount uint64) *clientServer {
	return &clientServer{accountCount: accountCount, queues: map[net.Conn]chan *blockReport{}}
}

func (s *clientServer) publishBlock(report *blockReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for connection, queue := range s.queues {
		select {
		case queue <- report:
		default:
			connection.Close()
		}
	}
}

// acceptClients returns when listener closes.
func (s *clientServer) acceptClients(ctx context.Context, listener net.Listener, pool mempool.Mempool) {
	for {
		connection, err := listener.Accept()
		if err != nil {
			return
		}
		go s.serveClient(ctx, connection, pool)
	}
}

func (s *clientServer) serveClient(ctx context.Context, connection net.Conn, pool mempool.Mempool) {
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	queue := make(chan *blockReport, maxQueuedReports)
	s.mutex.Lock()
	s.queues[connection] = queue
	s.mutex.Unlock()
	go s.sendReports(connection, queue)
	receiveTransactions(bufio.NewReaderSize(connection, 1<<16), pool)
	s.mutex.Lock()
	delete(s.queues, connection)
	s.mutex.Unlock()
	close(queue)
}

func (s *clientServer) sendReports(connection net.Conn, queue <-chan *blockReport) {
	defer connection.Close()
	encoder := gob.NewEncoder(connection)
	if encoder.Encode(s.accountCount) != nil {
		return
	}
	for report := range queue {
		if encoder.Encode(report) != nil {
			return
		}
	}
}

// receiveTransactions returns at the first read error.
func receiveTransactions(reader io.Reader, pool mempool.Mempool) {
	for {
		var length uint16
		if binary.Read(reader, binary.BigEndian, &length) != nil {
			return
		}
		transaction := make([]byte, length)
		if _, err := io.ReadFull(reader, transaction); err != nil {
			return
		}
		// A refusal needs no answer, because another validator may have or commit the transaction.
		_ = pool.CheckTx(transaction, nil, mempool.TxInfo{})
	}
}
