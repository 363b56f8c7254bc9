package replica

import (
	"errors"

	"github.com/remint/remint/internal/runtime/health"
)

// The errors of an index over the blocks of a replica.
var (
	// ErrIndexLagging reports that the index is still catching up with the replica.
	ErrIndexLagging = errors.New("the index is catching up")
	// ErrIndexPartial accompanies another error while only old history or the keys wait to be fetched or indexed. An upgrade
	// causes that on all gateways at once, so they keep serving.
	ErrIndexPartial = health.MarkError(health.Serving, errors.New("only old history or a key's accounts are affected"))
	// ErrRemote reports that a lookup needs the external archive, which its caller does not allow.
	ErrRemote = errors.New("the answer is in the external archive")
)
