package verifier

import "errors"

// CheckReady returns nil if another verifier may be stopped (I15): this one has announced itself and
// reaches a supplier. Lost answers do not matter, because a chunk has only one and it is computed again.
func (v *Verifier) CheckReady() error {
	if !v.reporter.hasReported {
		return errors.New("the first report has not been sent")
	}
	for _, executor := range v.reporter.executors {
		if v.env.GetLink(executor).Up {
			return nil
		}
	}
	return errors.New("no executor is connected")
}
