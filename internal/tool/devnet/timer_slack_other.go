//go:build !linux

package devnet

// raiseTimerSlack has no portable equivalent.
func raiseTimerSlack() (restore func()) { return func() {} }
