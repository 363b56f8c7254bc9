package outage

import (
	"encoding/json"
	"fmt"

	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// snapshot is an immutable report with its descriptions.
type snapshot struct {
	report
	stalls                          []protocol.Stall
	absentNodes                     []protocol.MissingNode
	encodedReport, encodedDiagnosis []byte
}

func newSnapshot(committee *protocol.Committee, r report) *snapshot {
	s := &snapshot{report: r, stalls: make([]protocol.Stall, len(r.Findings)), absentNodes: []protocol.MissingNode{}}
	for offset, f := range r.Findings {
		s.stalls[offset] = describeFinding(committee, f)
	}
	for role := range peer.Gateway {
		for _, id := range r.Absent.listIDs(committee, role) {
			s.absentNodes = append(s.absentNodes, describeNode(committee, id))
		}
	}
	// Neither type has a value that JSON cannot encode.
	s.encodedReport, _ = json.Marshal(r)
	s.encodedDiagnosis, _ = json.Marshal(protocol.Diagnosis{Epoch: r.Epoch, Stalls: s.stalls, Absent: s.absentNodes, OutsideSeals: r.OutsideSeals})
	return s
}

func describeNode(committee *protocol.Committee, id peer.ID) protocol.MissingNode {
	member := &committee.GetMembers(id.Role)[id.Index]
	return protocol.MissingNode{Node: id.String(), Address: member.Address, OperatorInfo: member.OperatorInfo}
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
		stall.Missing[offset] = describeNode(committee, peer.ID{Role: f.Role, Index: index})
	}
	return stall
}
