package execution

import (
	"slices"

	"github.com/remint/remint/internal/contract"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/state"
)

// prefetchChunks loads the state pages that chunks will probably access, before the caller takes the lock.
func prefetchChunks(config *Config, chunks []*chunkExecution) {
	if !config.State.IsResident() {
		parallel.ForEach(len(chunks), func(index int) { prefetchCandidates(config, chunks[index].candidates) })
	}
}

func prefetchCandidates(config *Config, candidates []candidate) {
	keys := make([]state.Key, 0, maxDeclaredSlots*len(candidates))
	var buffer [contract.MaxInputs]contract.Input
	// sources holds the inputs whose values name further keys. Most transactions share theirs.
	var sources []state.Key
	for index := range candidates {
		c := &candidates[index]
		if c.Code != protocol.CodeNone {
			continue
		}
		keys = contract.AppendAdmissionKeys(keys, &c.Transaction)
		for _, input := range contract.AppendInputs(buffer[:0], &c.Transaction)[1:] {
			if input.Access == contract.AccessDeferred || input.Access == contract.AccessIncrement {
				keys = append(keys, input.Key)
			} else if !slices.Contains(sources, input.Key) {
				sources = append(sources, input.Key)
			}
		}
	}
	config.State.Prefetch(append(keys, sources...))
	keys = keys[:0]
	config.State.Read(func(trie *state.Trie) {
		for _, key := range sources {
			keys = contract.AppendReferencedKeys(keys, key, trie.Get(key).Value)
		}
	})
	config.State.Prefetch(keys)
}
