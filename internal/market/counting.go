package market

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/remint/remint/internal/ledger/contract"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

// FinishChunk implements contract.ChunkFinisher. It adds the events and the changes of owners in chunk to the Counters.
// Both follow from the definitions that the index and the clients use, so an operation needs no code for them.
// It also updates the rounds of packs and the times of the seals that draws need, and forces the write of each log record.
func (Application) FinishChunk(chunk contract.FinishedChunk, rules protocol.RulesVersion, height, timeMs uint64, hasMigration bool) {
	update := counterUpdate{chunk: chunk, rules: rules, height: height, timeMs: timeMs}
	status := CounterStatus{HasItemCounts: true}
	if hasMigration {
		// Only a forged state has an invalid record.
		status, _ = DecodeCounterStatus(chunk.Read(MakeCounterStatusKey()))
		if height < status.FirstHeight {
			status.FirstHeight = height
			chunk.Write(MakeCounterStatusKey(), wire.Encode(&status))
		}
	}
	update.countOwnerChanges(&status)
	chunk.VisitExecuted(update.countEvent)
}

// FindDerivedKey implements contract.ChunkFinisher.
func (Application) FindDerivedKey(key state.Key) (derived state.Key, found bool) {
	id, _, isItem := ParseItemKey(key)
	return contract.ReplaceField(key, fieldCounters), isItem || key == contract.MakeAccountKey(id)
}

// counterUpdate is the state of one FinishChunk.
type counterUpdate struct {
	chunk          contract.FinishedChunk
	rules          protocol.RulesVersion
	height, timeMs uint64
	changedLogKeys changedLogKeys
	// The other fields are buffers.
	event        Event
	participants []Participant
	items        []ItemID
	encoding     [(RoleCount + 1) * binary.MaxVarintLen64]byte
}

func (u *counterUpdate) addEvent(key state.Key, role Role) {
	counters := DecodeCounters(u.chunk.Read(key))
	counters.Events[role]++
	u.chunk.Write(key, counters.appendTo(u.encoding[:0]))
}

func (u *counterUpdate) addItems(owner uint64, count int64) {
	key := MakeAccountCountersKey(owner)
	counters := DecodeCounters(u.chunk.Read(key))
	counters.ItemCount += count
	u.chunk.Write(key, counters.appendTo(u.encoding[:0]))
}

// countEvent counts transaction once for each of its participants, and for each item that it changed after the mint.
func (u *counterUpdate) countEvent(index int, transaction *protocol.Transaction, outcome protocol.Outcome) {
	u.event.decodeTransaction(transaction, index, outcome, u.chunk.Read)
	u.items = u.items[:0]
	for operation := range u.event.VisitOperations {
		if key, source := operation.LocateAmounts(); source == AmountsInDrop || source == AmountsInWrite {
			_ = operation.ApplyAmounts(u.chunk.Read(key)) // Only a forged state has an invalid record.
			if source == AmountsInWrite && u.rules >= protocol.Rules7 {
				u.changedLogKeys.forceRecordWrite(u.chunk, key)
			}
		}
		for item := range operation.VisitChangedItems {
			if !operation.isMint() && !slices.Contains(u.items, item) {
				u.items = append(u.items, item)
				u.addEvent(MakeItemCountersKey(item), RoleParty)
			}
		}
		updateRounds(u.chunk, operation, u.height)
		recordSealTime(u.chunk, operation, u.height, u.timeMs)
	}
	u.participants = u.event.AppendParticipants(u.participants[:0])
	for _, participant := range u.participants {
		u.addEvent(MakeAccountCountersKey(participant.Account), participant.Role)
	}
}

// countOwnerChanges skips the items that the migration has yet to count. It also sets changedLogKeys.
func (u *counterUpdate) countOwnerChanges(status *CounterStatus) {
	var oldOwners, newOwners []uint64
	u.chunk.VisitChanges(func(key state.Key, oldValue, value []byte) {
		if index, isLogged := findLogIndex(key); isLogged {
			u.changedLogKeys[index] = true
		}
		if _, _, isItem := ParseItemKey(key); !isItem || !status.HasItemCounts && state.CompareKeys(key, status.nextKey) >= 0 {
			return
		}
		oldOwner, hadOwner := FindItemOwner(oldValue)
		newOwner, hasOwner := FindItemOwner(value)
		if hadOwner && (!hasOwner || oldOwner != newOwner) {
			oldOwners = append(oldOwners, oldOwner)
		}
		if hasOwner && (!hadOwner || oldOwner != newOwner) {
			newOwners = append(newOwners, newOwner)
		}
	})
	for _, owner := range oldOwners {
		u.addItems(owner, -1)
	}
	for _, owner := range newOwners {
		u.addItems(owner, 1)
	}
}

// migrateItemCounts is the migration that adds the items from before protocol.Rules6 to the ItemCount of their owners.
func migrateItemCounts(s contract.MigrationState, budget int) (isFinished bool) {
	status, _ := DecodeCounterStatus(s.Get(MakeCounterStatusKey())) // Only a forged state has an invalid record.
	for ; budget > 0 && !status.HasItemCounts; budget-- {
		key, isFound := s.Seek(status.nextKey)
		if status.HasItemCounts = !isFound || key[0] != tableDrop; status.HasItemCounts {
			break
		}
		drop, serial, isItem := ParseItemKey(key)
		if owner, hasOwner := FindItemOwner(s.Get(key)); hasOwner && isItem {
			counters := DecodeCounters(s.Get(MakeAccountCountersKey(owner)))
			counters.ItemCount++
			s.Set(MakeAccountCountersKey(owner), counters.appendTo(nil))
		}
		// No serial is the largest uint64, because each is below a supply.
		switch firstItem := MakeItemKey(drop, 0); {
		case isItem:
			status.nextKey = MakeItemKey(drop, serial+1)
		case state.CompareKeys(key, firstItem) < 0:
			status.nextKey = firstItem
		default:
			status.nextKey, status.HasItemCounts = MakeItemKey(drop+1, 0), drop == math.MaxUint64
		}
	}
	s.Set(MakeCounterStatusKey(), wire.Encode(&status))
	return status.HasItemCounts
}
