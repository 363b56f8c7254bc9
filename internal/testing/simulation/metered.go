package simulation

import (
	"time"

	"github.com/remint/remint/internal/meter"
)

// meteredLoop is the event loop of a process on a Machine. Each callback occupies it for its cost.
type meteredLoop struct {
	freeAt  time.Duration
	waiting []func()
	// isRunning is true inside a callback, whose nested callbacks run at once.
	isRunning bool
	// heldSends collects the messages of the work passed to Go, which leave when its job ends.
	heldSends *[]func()
}

// GetCPUTime returns the core time that the node has used on its Machine.
func (n *Node) GetCPUTime() time.Duration { return n.cpuTime }

func (n *Node) addCPUTime(work time.Duration) {
	n.cpuTime += time.Duration(float64(work) / n.machine.speed)
}

// chargeMessage accounts for the sending or the receipt of a message.
func (n *Node) chargeMessage(message *packet) {
	work := n.machine.costs.getMessageWork(message.byteCount)
	n.addCPUTime(work)
	n.machine.preemptJobs(work)
}

// measureWork calls run and charges its cost to the node.
func (n *Node) measureWork(run func()) (serial, parallel time.Duration) {
	meter.TakeCounts() // Whatever a scenario computed between events is free.
	run()
	if counts := meter.TakeCounts(); counts != (meter.Counts{}) {
		serial, parallel = n.machine.costs.ComputeWork(n.id.Role, counts)
	}
	serial += n.machine.costs.PerEvent
	n.addCPUTime(serial + parallel)
	return serial, parallel
}

func (p *process) runMetered(callback func()) {
	loop := &p.loop
	switch delay := loop.freeAt - p.world.elapsed.load(); {
	case loop.isRunning:
		callback()
	case len(loop.waiting) > 0:
		loop.waiting = append(loop.waiting, callback)
	case delay > 0:
		loop.waiting = append(loop.waiting, callback)
		p.world.scheduleEvent(delay, p.runWaiting)
	default:
		p.occupyLoop(callback)
	}
}

func (p *process) runWaiting() {
	loop := &p.loop
	p.occupyLoop(func() { p.runCallback(loop.waiting[0]) })
	if loop.waiting[0], loop.waiting = nil, loop.waiting[1:]; len(loop.waiting) > 0 {
		p.world.scheduleEvent(loop.freeAt-p.world.elapsed.load(), p.runWaiting)
	}
}

func (p *process) occupyLoop(callback func()) {
	p.loop.isRunning = true
	serial, parallel := p.node.measureWork(callback)
	p.loop.isRunning = false
	p.node.machine.preemptJobs(serial + parallel)
	p.loop.freeAt = p.world.elapsed.load() + p.node.machine.getDuration(serial+parallel)
}

// startJob runs work at once, and shows its messages and completion once the machine has paid its cost.
func (p *process) startJob(work, done func()) {
	if p.stopped {
		return
	}
	var sends []func()
	p.loop.heldSends = &sends
	serial, parallel := p.node.measureWork(work)
	p.loop.heldSends = nil
	machine := p.node.machine
	machine.runJob(serial, 1, func() {
		machine.runJob(parallel, machine.coreCount, func() {
			for _, send := range sends {
				send()
			}
			p.runCallback(done)
		})
	})
}
