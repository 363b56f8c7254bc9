package outage

import (
	"encoding/json"
	"fmt"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// snapshot is the immutable result of one check.
type snapshot struct {
	epoch                           uint64
	stalls                          []protocol.Stall
	encodedReport, encodedDiagnosis []byte
}

func newSnapshot(committee *protocol.Committee, findings []finding) *snapshot {
	s := &snapshot{epoch: committee.Epoch, stalls: make([]protocol.Stall, len(findings))}
	for offset, f := range findings {
		s.stalls[offset] = describeFinding(committee, f)
	}
	// Neither type has a value that JSON cannot encode.
	s.encodedReport, _ = json.Marshal(report{s.epoch, findings})
	s.encodedDiagnosis, _ = json.Marshal(protocol.Diagnosis{Epoch: s.epoch, Stalls: s.stalls})
	return s
}

func describeFinding(committee *protocol.Committee, f finding) protocol.Stall {
	members := committee.GetMembers(f.Role)
	stall := protocol.Stall{
		Stage: f.Stage, Role: f.Role, NodeCount: len(members), Missing: make([]protocol.MissingNode, len(f.Missing)),
		Message: fmt.Sprintf("%s is stalled: %d of %d %s nodes are missing", f.Stage, len(f.Missing), len(members), f.Role),
	}
	if len(f.Missing) == 0 {
		stall.Message = fmt.Sprintf("%s is stalled, although all %d %s nodes answer: read their /readyz and logs", f.Stage, len(members), f.Role)
	}
	for offset, index := range f.Missing {
		member := &members[index]
		stall.Missing[offset] = protocol.MissingNode{Node: peer.ID{Role: f.Role, Index: index}.String(), Address: member.Address, OperatorInfo: member.OperatorInfo}
	}
	return stall
}
