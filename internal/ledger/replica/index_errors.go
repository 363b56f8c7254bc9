package replica

import "errors"

// The errors of an index over the blocks of a replica.
var (
	// ErrIndexLagging reports that the index is still catching up with the replica.
	ErrIndexLagging = errors.New("the index is catching up")
	// ErrRemote reports that a lookup needs the external archive, which its caller does not allow.
	ErrRemote = errors.New("the answer is in the external archive")
)
