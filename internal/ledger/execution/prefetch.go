package execution

import (
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
)

// prefetchChunks loads the state pages that chunks will probably access, before the caller takes the lock.
func prefetchChunks(config *Config, chunks []*chunkExecution) {
	if !config.State.IsResident() {
		parallel.ForEach(len(chunks), func(index int) { prefetchTransactions(config, chunks[index].transactions) })
	}
}

func prefetchTransactions(config *Config, transactions []transactionState) {
	keys := make([]state.Key, 0, 2*contract.MaxInputs*len(transactions))
	// sources holds the inputs whose values name further keys. Most transactions share theirs.
	var sources []contract.Input
	for index := range transactions {
		tx := &transactions[index]
		if tx.Code != protocol.CodeNone {
			continue
		}
		if tx.steps != nil {
			prefetchTransactions(config, tx.steps)
		}
		keys = contract.AppendAdmissionKeys(keys, &tx.Transaction)
		for _, input := range tx.GetInputs()[1:] {
			if !input.Access.IsPredicted() || input.Access == contract.AccessIncrement {
				keys = append(keys, input.Key)
			} else if !slices.Contains(sources, input) {
				keys, sources = append(keys, input.Key), append(sources, input)
			}
		}
	}
	keys = appendDerivedKeys(config.Application, keys)
	config.State.Prefetch(keys)
	keys = keys[:0]
	config.State.Read(func(trie *state.Trie) {
		for _, source := range sources {
			if value := trie.Get(source.Key).Value; source.Access == contract.AccessAllocate {
				keys = append(keys, config.Application.MakeAllocatedKey(source.Key, contract.GetCounter(value)))
			} else {
				keys = config.Application.AppendReferencedKeys(keys, source.Key, value)
			}
		}
	})
	config.State.Prefetch(appendDerivedKeys(config.Application, keys))
}

func appendDerivedKeys(application Application, keys []state.Key) []state.Key {
	for _, key := range keys {
		if derived, found := application.FindDerivedKey(key); found {
			keys = append(keys, derived)
		}
	}
	return keys
}
