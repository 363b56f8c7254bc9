//go:build byzantine && fakecrypto

package dropday

import (
	"cmp"
	"math/rand/v2"
	"time"

	"github.com/remint/remint/internal/protocol/peer"
)

// These are fitted to the stage times in journal/runs/a-2d6e5ef. See journal/unequal-machines.md.
const (
	kernelShare = 0.08
	// executorSpeed accounts for an executor's garbage collection, storage and tunnel, which have no other cost here.
	executorSpeed = 0.7
	// Other tenants take up to usualSteal of a machine, but 16 to 44% of a tenth of the machines.
	usualSteal, heavyStealShare, minHeavySteal, heavyStealRange = 0.08, 0.1, 0.16, 0.28
	meanStealDuration                                           = 500 * time.Millisecond
)

// Noise describes machines that are less alike than the reference ones. The zero value keeps those.
type Noise struct {
	// FastShare of the machines have a processor of twice the others' speed.
	FastShare float64
	// VerifierSpeed multiplies the speed of the verifiers' machines. 0 stands for 1.
	VerifierSpeed float64
	// ExecutorSpeed does that for the executors. 0 stands for executorSpeed.
	ExecutorSpeed float64
}

// applyNoise gives each machine its own random source, so that a seed has the same machines in every commit.
func (n *network) applyNoise(noise Noise, seed uint64) {
	if noise == (Noise{}) {
		return
	}
	roleSpeeds := [peer.RoleCount]float64{peer.Executor: cmp.Or(noise.ExecutorSpeed, executorSpeed), peer.Verifier: noise.VerifierSpeed}
	for role, machines := range n.machines {
		for index, m := range machines {
			random := rand.New(rand.NewPCG(seed, uint64(role<<32|index)))
			slowness := 1 + 0.25*random.Float64()
			if random.Float64() < noise.FastShare {
				slowness /= 2
			}
			m.multiplySpeed(1 / slowness / m.speed)
			m.SetLostShare(kernelShare)
			if roleSpeeds[role] > 0 {
				m.multiplySpeed(roleSpeeds[role])
			}
			steal := usualSteal * random.Float64()
			if random.Float64() < heavyStealShare {
				steal = minHeavySteal + heavyStealRange*random.Float64()
			}
			n.scheduleSteal(m, random, steal)
		}
	}
}

// scheduleSteal varies the time that m loses between 0.5 and 1.5 times meanSteal.
func (n *network) scheduleSteal(m *machine, random *rand.Rand, meanSteal float64) {
	duration := time.Duration(random.ExpFloat64() * float64(meanStealDuration))
	n.reduceSpeed(m, 1-meanSteal*(0.5+random.Float64()), duration)
	n.world.After(duration, func() { n.scheduleSteal(m, random, meanSteal) })
}
