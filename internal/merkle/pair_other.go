//go:build !amd64 || purego

package merkle

func hashMessages(hashes *[2]Hash, messages *[2]nodeBlocks, count int) {
	hashMessagesPortably(hashes, messages, count)
}
