//go:build byzantine

package node

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// ScheduleBehavior converts BEHAVIOR@DELAY into the argument of ParseBehavior, with DELAY counted from now. All nodes
// then begin together. It returns BEHAVIOR without a delay unchanged.
func ScheduleBehavior(behavior string, now time.Time) (string, error) {
	name, delayText, hasDelay := strings.Cut(behavior, "@")
	if !hasDelay {
		return name, nil
	}
	delay, err := time.ParseDuration(delayText)
	if err != nil {
		return "", fmt.Errorf("behavior %q, expected BEHAVIOR@DELAY: %w", behavior, err)
	}
	return fmt.Sprintf("%s@%d", name, now.Add(delay).UnixMilli()), nil
}

// ParseBehavior splits BEHAVIOR[@UNIX_MS]. The node is honest until hasBegun, which is safe for concurrent use.
func ParseBehavior(env Env, behavior string) (name string, hasBegun func() bool, err error) {
	name, startText, hasStart := strings.Cut(behavior, "@")
	if !hasStart {
		return name, func() bool { return true }, nil
	}
	startMs, err := strconv.ParseInt(startText, 10, 64)
	if err != nil {
		return "", nil, fmt.Errorf("behavior %q, expected BEHAVIOR@UNIX_MS: %w", behavior, err)
	}
	return name, func() bool { return env.Now().UnixMilli() >= startMs }, nil
}
