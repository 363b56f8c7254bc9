package market

import (
	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
)

// A clone of the network has valid seals of its own blocks, possibly of heights that the ledger has yet to reach. From
// protocol.Rules6 on, the state therefore keeps the time of each block whose seal decides a draw, and only a seal with that time counts.
const fieldOpenTime, fieldCloseTime = 1, 37

// makeOpenTimeKey returns the key of the time of the block at height, if that has opened a pack.
func makeOpenTimeKey(height uint64) state.Key {
	return contract.MakeKey(tableSeal, height, fieldOpenTime, 0)
}

// makeCloseTimeKey returns the key of the time of the block that has closed the raffle drop under protocol.Rules6.
func makeCloseTimeKey(drop uint64) state.Key {
	return contract.MakeKey(tableDrop, drop, fieldCloseTime, 0)
}

// recordSealTime stores timeMs if the seal of its block, which has height, decides the result of e.
func recordSealTime(chunk contract.FinishedChunk, e *Event, height, timeMs uint64) {
	switch {
	case e.Outcome.Reason != protocol.CodeNone:
	case e.Operation.Kind == OpenPack:
		chunk.Write(makeOpenTimeKey(height), contract.EncodeCounter(timeMs))
	case e.Operation.Kind == CloseRaffle:
		chunk.Write(makeCloseTimeKey(e.Operation.Drop), contract.EncodeCounter(timeMs))
	}
}

// hasOpenTime reports whether seal has the time of the block at its height, and that block has opened a pack.
func (c runContext) hasOpenTime(seal *protocol.Seal) bool {
	return c.HasPrefix(makeOpenTimeKey(seal.Header.Height), contract.EncodeCounter(seal.Header.TimeMs))
}

// hasCloseTime reports whether seal has the time of the block that has closed drop. Earlier rules have not recorded it.
func (c runContext) hasCloseTime(drop uint64, seal *protocol.Seal) bool {
	key := makeCloseTimeKey(drop)
	return c.Rules < protocol.Rules6 || !c.Exists(key) || c.HasPrefix(key, contract.EncodeCounter(seal.Header.TimeMs))
}
