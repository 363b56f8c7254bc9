package simulation

import (
	"math"
	"slices"
	"time"

	"github.com/remint/remint/internal/meter"
	"github.com/remint/remint/internal/protocol/peer"
	"github.com/remint/remint/internal/runtime/node"
)

// maxControlBytes is the size above which a message queues like a bulk one, as it would among other connections.
const maxControlBytes = 32 << 10

// Costs converts what the nodes of a Machine do into CPU time and bytes. Times are for speed 1.
type Costs struct {
	// ComputeWork returns the time of counts on a node of role: the part that one thread runs, and the
	// part that is spread over all cores.
	ComputeWork func(role peer.Role, counts meter.Counts) (serial, parallel time.Duration)
	// CountBytes returns the size on the wire of a message whose encoding has byteCount bytes.
	CountBytes func(message node.Message, byteCount int) int
	// The sender and the recipient each pay PerMessage and PerKilobyte off the event loop. The
	// recipient's loop also pays PerEvent, as for every callback.
	PerMessage, PerKilobyte, PerEvent time.Duration
	// MachineBitsPerSecond bounds the egress of a machine, and ConnectionBitsPerSecond the rate of one message.
	MachineBitsPerSecond, ConnectionBitsPerSecond float64
	// MessageInterval is the least time between two messages that leave a machine on one lane.
	MessageInterval time.Duration
}

// Machine is the processor and the network interface that some nodes share. Its runnable threads get
// equal shares of its cores. A node without a Machine has unlimited resources.
type Machine struct {
	world     *World
	costs     *Costs
	coreCount int
	speed     float64
	lostShare float64

	jobs        []job
	threadCount int
	// service is the work, in nanoseconds, that a thread could have done until updatedAt.
	service   float64
	updatedAt time.Duration
	// timerCount identifies the only valid completion timer.
	timerCount int
	// egressFreeAt is indexed by lane: control messages do not queue behind bulk ones.
	egressFreeAt [2]time.Duration
}

type job struct {
	threadCount int
	// finalService is the machine's service at which the job ends.
	finalService float64
	done         func()
}

// NewMachine returns a machine of speed 1.
func (w *World) NewMachine(coreCount int, costs *Costs) *Machine {
	return &Machine{world: w, costs: costs, coreCount: coreCount, speed: 1}
}

// AddNode is World.AddNode for a node that runs on m.
func (m *Machine) AddNode(id peer.ID, start func(env node.Env) error) *Node {
	return m.world.addNode(id, m, start)
}

// SetSpeed sets the positive speed of every core, also for work in progress.
func (m *Machine) SetSpeed(speed float64) {
	m.updateService()
	m.speed = speed
	m.scheduleCompletion()
}

// SetLostShare sets the share of each core's time that the nodes neither get nor are charged for. It is
// called before they start.
func (m *Machine) SetLostShare(share float64) { m.lostShare = share }

// getThreadSpeed returns the speed of each of threadCount runnable threads.
func (m *Machine) getThreadSpeed(threadCount int) float64 {
	return m.speed * (1 - m.lostShare) * float64(m.coreCount) / float64(max(threadCount, m.coreCount))
}

func (m *Machine) updateService() {
	now := m.world.elapsed.load()
	m.service += float64(now-m.updatedAt) * m.getThreadSpeed(m.threadCount)
	m.updatedAt = now
}

// runJob calls done once threadCount threads have done work between them.
func (m *Machine) runJob(work time.Duration, threadCount int, done func()) {
	if work == 0 {
		done()
		return
	}
	m.updateService()
	m.jobs = append(m.jobs, job{threadCount, m.service + float64(work)/float64(threadCount), done})
	m.threadCount += threadCount
	m.scheduleCompletion()
}

// preemptJobs accounts for work that is too short to be a job. It delays the jobs if no core is idle.
func (m *Machine) preemptJobs(work time.Duration) {
	if m.threadCount >= m.coreCount {
		m.service -= float64(work) / float64(m.threadCount)
	}
}

func (m *Machine) scheduleCompletion() {
	if m.timerCount++; len(m.jobs) == 0 {
		return
	}
	timer, remaining := m.timerCount, math.Inf(1)
	for _, running := range m.jobs {
		remaining = min(remaining, running.finalService-m.service)
	}
	m.world.scheduleEvent(time.Duration(remaining/m.getThreadSpeed(m.threadCount))+1, func() {
		if timer == m.timerCount {
			m.completeJobs()
		}
	})
}

func (m *Machine) completeJobs() {
	m.updateService()
	var callbacks []func()
	m.jobs = slices.DeleteFunc(m.jobs, func(running job) bool {
		if running.finalService > m.service {
			return false
		}
		m.threadCount -= running.threadCount
		callbacks = append(callbacks, running.done)
		return true
	})
	m.scheduleCompletion()
	for _, done := range callbacks {
		done()
	}
}

// getDuration returns the time that one more thread takes for work.
func (m *Machine) getDuration(work time.Duration) time.Duration {
	return time.Duration(float64(work) / m.getThreadSpeed(m.threadCount+1))
}

func (c *Costs) getMessageWork(byteCount int) time.Duration {
	return c.PerMessage + c.PerKilobyte*time.Duration(byteCount)/1000
}

// reserveEgress returns the delay until sent has left for one recipient. The interface and the
// cores both bound the rate, so a slow machine also sends slowly.
func (m *Machine) reserveEgress(sent *packet) time.Duration {
	now, freeAt, bitSeconds := m.world.elapsed.load(), &m.egressFreeAt[0], float64(8*sent.byteCount)*float64(time.Second)
	if sent.spec.Bulk || sent.byteCount > maxControlBytes {
		freeAt = &m.egressFreeAt[1]
	}
	processing := m.getDuration(m.costs.getMessageWork(sent.byteCount))
	// Half of the cores are left for receiving.
	transmission := time.Duration(bitSeconds / m.costs.MachineBitsPerSecond)
	*freeAt = max(*freeAt, now) + max(m.costs.MessageInterval, transmission, 2*processing/time.Duration(m.coreCount))
	return *freeAt - now + max(processing, time.Duration(bitSeconds/m.costs.ConnectionBitsPerSecond))
}
