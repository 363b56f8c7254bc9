package executor

import "errors"

// CheckReady returns nil if the executor runs the latest blocks and holds its history (I15).
func (e *Executor) CheckReady() error {
	if !e.IsReady() {
		return errors.New("catching up with the sealed height")
	}
	return e.primary.CheckHistory()
}
