package main

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"io"
	"time"

	"github.com/quic-go/quic-go"
	"golang.org/x/sync/errgroup"
)

// quicEndpoint sends each message on its own stream, so that a lost packet delays no other message.
type quicEndpoint struct{}

var quicConfig = &quic.Config{MaxIncomingUniStreams: 1000, KeepAlivePeriod: 5 * time.Second}

func (quicEndpoint) listen(ctx context.Context, connectionCount int, receive func([]byte)) error {
	key, template := makeKey(0), &x509.Certificate{}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return err
	}
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: key}}, NextProtos: []string{"link"}}
	for index := range connectionCount {
		listener, err := quic.ListenAddr(getReceiverAddress(index), config, quicConfig)
		if err != nil {
			return err
		}
		go func() {
			if connection, err := listener.Accept(ctx); err == nil {
				readStreams(ctx, connection, receive)
			}
		}()
	}
	return nil
}

func readStreams(ctx context.Context, connection *quic.Conn, receive func([]byte)) {
	for {
		stream, err := connection.AcceptUniStream(ctx)
		if err != nil {
			return
		}
		go func() {
			if message, err := io.ReadAll(stream); err == nil {
				receive(message)
			}
		}()
	}
}

func (quicEndpoint) dial(ctx context.Context, connectionCount int) (func(int, []byte), error) {
	connections := make([]*quic.Conn, connectionCount)
	var group errgroup.Group
	for index := range connections {
		group.Go(func() (err error) {
			config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"link"}}
			connections[index], err = quic.DialAddr(ctx, getReceiverAddress(index), config, quicConfig)
			return err
		})
	}
	return func(index int, message []byte) {
		go func() {
			if stream, err := connections[index].OpenUniStreamSync(ctx); err == nil {
				_, _ = stream.Write(message) // The receiver's figures show a failure.
				_ = stream.Close()
			}
		}()
	}, group.Wait()
}
