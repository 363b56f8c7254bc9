package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"
)

// FailureLog counts the failures of work that is retried, and logs a few per minute. It is safe for
// concurrent use.
type FailureLog struct {
	env     Env
	counter prometheus.Counter
	limiter *rate.Limiter
}

// NewFailureLog registers the counter with name.
func NewFailureLog(env Env, name, help string) *FailureLog {
	return &FailureLog{env: env, counter: NewCounter(env, name, help), limiter: rate.NewLimiter(rate.Every(30*time.Second), 4)}
}

// ReportFailure counts one failure.
func (l *FailureLog) ReportFailure(message string, err error) {
	if l.counter.Inc(); l.limiter.AllowN(l.env.Now(), 1) {
		l.env.Logger().Warn(message, "error", err)
	}
}
