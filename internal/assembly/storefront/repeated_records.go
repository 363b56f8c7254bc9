package storefront

import (
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/market"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/role/gateway"
	"github.com/remint/remint/internal/wire"
)

// applyRepeatedRecords completes those of events, which are in the chunk at location, that have HasRepeatedRecord.
func (s *service) applyRepeatedRecords(events []market.Event, location protocol.Location) error {
	for offset := range events {
		for operation := range events[offset].VisitOperations {
			if !operation.HasRepeatedRecord {
				continue
			}
			key, _ := operation.LocateAmounts()
			record, _, err := s.findRepeatedRecord(key, location)
			if err != nil {
				return err
			}
			if err := operation.ApplyAmounts(record.Value); err != nil {
				return s.backend.ReportInvalidRecord(key, err)
			}
		}
	}
	return nil
}

// findRepeatedRecord returns the value of key before the chunk at location. If an earlier chunk of that height has written it,
// it also returns that chunk, and no proof.
func (s *service) findRepeatedRecord(key state.Key, location protocol.Location) (record gateway.ProvenValue, writer *eventChunk, _ error) {
	for location.ChunkIndex > 0 {
		location.ChunkIndex--
		chunk, err := s.loadEvents(location)
		if err != nil {
			return record, nil, err
		}
		if write := chunk.findWrite(key); write != nil {
			return gateway.ProvenValue{Value: write.Value}, chunk, nil
		}
	}
	_, values, err := s.backend.ReadValues([]state.Key{key}, new(location.Height-1))
	if err != nil {
		return record, nil, err
	}
	return values[0], nil, nil
}

// proveRepeatedRecord returns the protocol.RecordProof of key for the chunk at location, which has no write of it.
func (s *service) proveRepeatedRecord(key state.Key, location protocol.Location) ([]byte, error) {
	record, writer, err := s.findRepeatedRecord(key, location)
	if err != nil || writer == nil {
		return record.Proof, err
	}
	var proof protocol.RecordProof
	encoded, err := s.proveWrite(key, writer.location)
	if err == nil {
		err = wire.Decode(encoded, &proof.ValueProof)
	}
	if err != nil {
		return nil, err
	}
	for next := writer.location; next.ChunkIndex < location.ChunkIndex; {
		next.ChunkIndex++
		chunk, err := s.loadEvents(next)
		if err != nil {
			return nil, err
		}
		prover, err := chunk.getProver()
		if err != nil {
			return nil, err
		}
		proof.Absences = append(proof.Absences, prover.ProveWriteAbsence(key))
	}
	return wire.Encode(&proof), nil
}
