//go:build fakecrypto

package executor

var unscaledMinRelayedBytes = minRelayedBytes

// ConfigureModel makes every executor of the process count each byte of a chunk byteScale times. None may be running.
func ConfigureModel(byteScale int) { minRelayedBytes = unscaledMinRelayedBytes / byteScale }
