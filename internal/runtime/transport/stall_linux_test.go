package transport

import (
	"fmt"
	"net"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/wire"
)

var laneSpecs = [laneCount]wire.MessageSpec{controlSpec, bulkSpec}

// setPacketLoss makes the kernel discard every packet for target without an answer, as a firewall does, or ends that.
func setPacketLoss(t testing.TB, target syscall.Conn, isLost bool) {
	raw, err := target.SyscallConn()
	require.NoError(t, err)
	filter := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 1 << 30}
	if isLost {
		filter.K = 0
	}
	err = controlRawDescriptor(raw, func(descriptor int) error {
		return unix.SetsockoptSockFprog(descriptor, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &filter})
	})
	if isLost {
		require.NoError(t, err)
	}
}

// linkEnd is a node and the ID under which it knows the other end.
type linkEnd struct {
	*testNode
	otherID peer.ID
}

// waitForLink waits until condition holds for the link of linkLane, under its mutex.
func (e linkEnd) waitForLink(t testing.TB, linkLane lane, description string, condition func(l *link) bool) {
	r := e.getRemote(e.otherID)
	waitUntil(t, description, func() bool {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		return condition(r.links[linkLane])
	})
}

// waitForSockets returns the sockets of both lanes, once each is idle.
func (e linkEnd) waitForSockets(t testing.TB) (sockets [laneCount]*socket) {
	for index := range laneCount {
		e.waitForLink(t, index, "the connection is idle", func(l *link) bool {
			sockets[index] = l.active.socket
			return !l.active.stall.hasWrites
		})
	}
	return sockets
}

// connectEnds returns a dialer and a listener with both lanes open. Only the dialer of a gateway can dial.
func connectEnds(t testing.TB, isGateway bool, extraTimeout time.Duration) [2]linkEnd {
	configs := makeConfigs(t, 2)
	if configs[1].AllowAnonymous = true; isGateway {
		configs[0] = makeGatewayConfig(configs[0].Peers, 0)
	}
	configs[0].extraTimeout, configs[1].extraTimeout = extraTimeout, extraTimeout
	ends := [2]linkEnd{{startNode(t, configs[0]), secondID}, {testNode: startNode(t, configs[1])}}
	for _, spec := range laneSpecs {
		ends[0].sendText(spec, "open", secondID)
		ends[1].otherID = ends[1].expectText(t, "open")
	}
	if isGateway {
		ends[0].Connect(secondID)
	}
	return ends
}

// waitForDelivery repeats a message until it arrives, and returns the time that this took.
func waitForDelivery(t testing.TB, from, to linkEnd, spec wire.MessageSpec) time.Duration {
	startedAt := time.Now()
	waitUntil(t, "a message arrives", func() bool {
		from.sendText(spec, "repeated", from.otherID)
		return len(to.inbox) > 0
	})
	return time.Since(startedAt)
}

// The kernel's timeouts are an hour long here, so only the detection of the stall can replace a connection in time.
func TestLaneResumesAfterAFirewallDropsItsConnection(t *testing.T) {
	t.Parallel()
	for _, isGateway := range []bool{false, true} {
		for senderIndex := range 2 {
			for sentLane := range laneCount {
				for _, droppingEnds := range [][]int{{0}, {1}, {0, 1}} {
					for _, droppedLanes := range [][]lane{{sentLane}, {controlLane, bulkLane}} {
						name := fmt.Sprintf("gateway=%t,sender=%d,lane=%d,ends=%v,lanes=%v", isGateway, senderIndex, sentLane, droppingEnds, droppedLanes)
						t.Run(name, func(t *testing.T) {
							t.Parallel()
							ends := connectEnds(t, isGateway, time.Hour)
							sockets := [2][laneCount]*socket{ends[0].waitForSockets(t), ends[1].waitForSockets(t)}
							for _, endIndex := range droppingEnds {
								for _, dropped := range droppedLanes {
									setPacketLoss(t, sockets[endIndex][dropped], true)
								}
							}
							droppedAt, sender := time.Now(), ends[senderIndex]
							sender.getRemote(sender.otherID).links[sentLane].sendFrame(makeEmptyFrame(paddingFrame, 0), droppedAt)
							sender.waitForLink(t, sentLane, "the connection is replaced", func(l *link) bool {
								return l.active != nil && l.active.socket != sockets[senderIndex][sentLane]
							})
							waitForDelivery(t, sender, ends[1-senderIndex], laneSpecs[sentLane])
							t.Logf("resume_ms=%d", time.Since(droppedAt).Milliseconds())
						})
					}
				}
			}
		}
	}
}

// The listener has closed its end of the bulk connection during the partition, and the gateway has not noticed.
func TestGatewayReplacesAHalfOpenConnectionOnRequest(t *testing.T) {
	t.Parallel()
	ends := connectEnds(t, true, time.Hour)
	closed := ends[1].waitForSockets(t)[bulkLane]
	halfOpen := ends[0].waitForSockets(t)[bulkLane]
	setPacketLoss(t, halfOpen, true)
	require.NoError(t, closed.SetLinger(0))
	require.NoError(t, closed.Close())
	waitForDelivery(t, ends[1], ends[0], bulkSpec)
}

func TestStalledConnectionIsKeptWhileNoNewOneGetsThrough(t *testing.T) {
	t.Parallel()
	ends := connectEnds(t, false, time.Hour)
	stalled, receiving := ends[0].waitForSockets(t)[bulkLane], ends[1].waitForSockets(t)[bulkLane]
	setPacketLoss(t, ends[1].config.Listener.(*net.TCPListener), true)
	setPacketLoss(t, receiving, true)
	ends[0].sendText(bulkSpec, "delayed", secondID)
	ends[0].waitForLink(t, bulkLane, "the sender dials", func(l *link) bool { return l.dialing })
	setPacketLoss(t, receiving, false)
	ends[1].expectText(t, "delayed")
	require.Same(t, stalled, ends[0].waitForSockets(t)[bulkLane])
}

// The receiver reads nothing, like a starved process, so its window closes.
func TestClosedReceiveWindowIsNoStall(t *testing.T) {
	t.Parallel()
	ends := connectEnds(t, false, time.Hour)
	message := &testMessage{bulkSpec, make([]byte, mebibyte)}
	for ends[0].countDrops(dropQueueFull) == 0 {
		ends[0].Send(message, secondID)
	}
	require.Never(t, func() bool { return testutil.ToFloat64(ends[0].metrics.handshakes) > 2 }, 10*stallTimeout, monitorInterval)
}

// BenchmarkResumeAfterPartition measures the time from the end of a partition to the first message on the bulk lane.
func BenchmarkResumeAfterPartition(b *testing.B) {
	for _, isGateway := range []bool{false, true} {
		for _, duration := range []time.Duration{2 * time.Second, 5 * time.Second, 9 * time.Second, 40 * time.Second} {
			b.Run(fmt.Sprintf("gateway=%t,partition=%s", isGateway, duration), func(b *testing.B) {
				var longest time.Duration
				for range b.N {
					longest = max(longest, measureResume(b, connectEnds(b, isGateway, 0), duration))
				}
				b.ReportMetric(float64(longest.Milliseconds()), "max-resume-ms")
			})
		}
	}
}

// measureResume returns the time after a partition of duration until the listener's reply to a request arrives.
func measureResume(b *testing.B, ends [2]linkEnd, duration time.Duration) time.Duration {
	var targets []syscall.Conn
	for _, end := range ends {
		sockets := end.waitForSockets(b)
		targets = append(targets, sockets[controlLane], sockets[bulkLane])
		if listener, isListening := end.config.Listener.(*net.TCPListener); isListening {
			targets = append(targets, listener)
		}
	}
	for _, target := range targets {
		setPacketLoss(b, target, true)
	}
	for endsAt := time.Now().Add(duration); time.Now().Before(endsAt); time.Sleep(100 * time.Millisecond) {
		ends[0].sendText(controlSpec, "request", secondID)
		ends[1].sendText(bulkSpec, "reply", ends[1].otherID)
	}
	for _, target := range targets {
		setPacketLoss(b, target, false)
	}
	elapsed := waitForDelivery(b, ends[0], ends[1], controlSpec)
	ends[1].otherID = ends[1].receive(b).sender
	return elapsed + waitForDelivery(b, ends[1], ends[0], bulkSpec)
}

func BenchmarkGetSendState(b *testing.B) {
	measured := connectEnds(b, false, 0)[0].waitForSockets(b)[controlLane]
	for b.Loop() {
		measured.getSendState()
	}
}
