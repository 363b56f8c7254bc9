//go:build linux

package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/remint/remint/internal/runtime/topology"
	"github.com/remint/remint/internal/tool/devnet"
)

const (
	mtu             = 1500
	ipv4HeaderBytes = 20
	// maxQueuedPackets bounds the packets in flight from one site to another.
	maxQueuedPackets = 1 << 16
)

type endpoint struct {
	site    int
	isLossy bool
	device  atomic.Pointer[os.File]
}

type packet struct {
	data      []byte
	recipient *endpoint
	dueAt     time.Time
}

// router forwards packets between the devices of hosts, in order for each pair of sites.
type router struct {
	sites     *topology.Topology
	lossRate  float64
	endpoints map[netip.Addr]*endpoint
	// queues is indexed by the sender's site and the recipient's.
	queues [][]chan packet
}

func newRouter(hosts []devnet.Host, sites *topology.Topology, lossRate float64) (*router, error) {
	r := &router{sites: sites, lossRate: lossRate, endpoints: map[netip.Addr]*endpoint{}}
	for _, host := range hosts {
		address, _ := netip.ParseAddr(host.Address)
		site := slices.Index(sites.Sites, host.Site)
		if site < 0 || !netip.MustParsePrefix("10.0.0.0/8").Contains(address) {
			return nil, fmt.Errorf("host %s in site %q, expected an address in 10.0.0.0/8 and one of %v",
				host.Address, host.Site, sites.Sites)
		}
		r.endpoints[address] = &endpoint{site: site, isLossy: host.HasNodes()}
	}
	for range sites.Sites {
		row := make([]chan packet, len(sites.Sites))
		for site := range row {
			row[site] = make(chan packet, maxQueuedPackets)
			go deliverPackets(row[site])
		}
		r.queues = append(r.queues, row)
	}
	return r, nil
}

func (r *router) attachDevice(address string, device *os.File) {
	sender := r.endpoints[netip.MustParseAddr(address)]
	sender.device.Store(device)
	go r.forwardPackets(sender)
}

func (r *router) forwardPackets(sender *endpoint) {
	buffer := make([]byte, mtu)
	for {
		count, err := sender.device.Load().Read(buffer)
		if err != nil {
			return
		}
		if count < ipv4HeaderBytes || buffer[0]>>4 != 4 {
			continue
		}
		recipient := r.endpoints[netip.AddrFrom4([4]byte(buffer[16:20]))]
		if recipient == nil || sender.isLossy && recipient.isLossy && rand.Float64() < r.lossRate {
			continue
		}
		dueAt := time.Now().Add(r.sites.GetDelay(sender.site, recipient.site))
		r.queues[sender.site][recipient.site] <- packet{bytes.Clone(buffer[:count]), recipient, dueAt}
	}
}

func deliverPackets(queue chan packet) {
	for next := range queue {
		time.Sleep(time.Until(next.dueAt))
		device := next.recipient.device.Load()
		if device != nil {
			_, _ = device.Write(next.data) // A failure is a lost packet.
		}
	}
}
