package transport

import (
	"net"
	"time"

	"github.com/remint/remint/internal/wire"
)

const (
	kibibyte = 1 << 10
	mebibyte = 1 << 20
)

// lane selects one of the two connections to a peer.
type lane uint8

const (
	controlLane lane = iota
	bulkLane
	laneCount
)

var laneNames = [laneCount]string{"control", "bulk"}

func getLane(spec wire.MessageSpec) lane {
	if spec.Bulk {
		return bulkLane
	}
	return controlLane
}

// laneLimits bounds the resources of one peer on one lane.
type laneLimits struct {
	// queueBytes bounds the send queue, which one frame may overshoot.
	queueBytes int
	// pendingBytes bounds the received messages that await release. A larger message waits alone.
	pendingBytes int
	// bytesPerSecond bounds the inbound rate, with frameRateCost added to each frame.
	bytesPerSecond int
}

var (
	registeredLimits = [laneCount]laneLimits{
		controlLane: {queueBytes: 8 * mebibyte, pendingBytes: 512 * kibibyte, bytesPerSecond: 256 * mebibyte},
		bulkLane:    {queueBytes: 64 * mebibyte, pendingBytes: 4 * mebibyte, bytesPerSecond: 1024 * mebibyte},
	}
	anonymousLimits = [laneCount]laneLimits{
		controlLane: {queueBytes: 2 * mebibyte, pendingBytes: 128 * kibibyte, bytesPerSecond: 64 * mebibyte},
		bulkLane:    {queueBytes: 32 * mebibyte, pendingBytes: 512 * kibibyte, bytesPerSecond: 64 * mebibyte},
	}
)

const (
	// frameRateCost turns the byte rates into message rates: 32,768 control messages per second for
	// a registered peer and 8,192 for an anonymous one.
	frameRateCost = 8 * kibibyte
	// A role has the inbound rate of fullRateMemberCount peers, and a member at least 1/maxRateDivisor of one.
	fullRateMemberCount = 16
	maxRateDivisor      = 32
	// frameMemoryCost is added to each queued or pending frame, which bounds their number too.
	frameMemoryCost = 512
	// selfPendingBytes bounds a node's unreleased messages to itself.
	selfPendingBytes = 128 * mebibyte

	// maxDrainingConnections bounds the replaced connections of a link. Ends that disagree about a simultaneous
	// dial replace two, and then dial again.
	maxDrainingConnections = 4

	// maxHandshakeBytes replaces the 256 KiB that package tls buffers for an unauthenticated certificate.
	maxHandshakeBytes = 8 * kibibyte

	// The limits per address do not apply to loopback. One machine may host many registered nodes.
	maxHandshakesPerAddress           = 256
	maxAnonymousConnectionsPerAddress = 64
	maxFollowerMessageBytes           = 64 * kibibyte
	// An oversize message is a control message of an anonymous peer that exceeds that lane's pendingBytes. It holds one
	// of these slots from its header until its release, and is dropped without one.
	maxOversizeMessages, maxOversizeMessagesPerAddress = 16, 4
)

const (
	connectTimeout   = 2 * time.Second
	handshakeTimeout = 10 * time.Second
	minDialBackoff   = 50 * time.Millisecond
	maxDialBackoff   = time.Second
	// maxUnreachableAge and maxQueuedAge are how long a frame waits after two failed dials, and otherwise.
	maxUnreachableAge = 2 * time.Second
	maxQueuedAge      = 15 * time.Second
	// simultaneousDialWindow is the age below which a connection is not presumed stale when the
	// opposite dial completes.
	simultaneousDialWindow = 5 * time.Second
	// minDistantRoundTrip separates the peers in other sites from those nearby.
	minDistantRoundTrip = 10 * time.Millisecond
)

var (
	// handshakeKeepAlive reveals a connection that dies while the dialer waits for the peer's part of the handshake.
	handshakeKeepAlive = net.KeepAliveConfig{Enable: true, Idle: time.Second, Interval: time.Second}
	idleKeepAlive      = net.KeepAliveConfig{Enable: true, Idle: 30 * time.Second}
)

// acknowledgementTimeouts is how long sent bytes may stay unacknowledged by the peer's kernel, which
// answers even when the peer's process is overloaded. It also bounds a closed receive window, which
// backpressure causes on the bulk lane.
var acknowledgementTimeouts = [laneCount]time.Duration{controlLane: 3 * time.Second, bulkLane: 8 * time.Second}
