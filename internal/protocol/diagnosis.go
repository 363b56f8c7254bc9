package protocol

import "github.com/remint/remint/internal/protocol/peer"

// DiagnosisPath is the URL path at which a gateway serves its Diagnosis as JSON.
const DiagnosisPath = "/diagnosis"

// Diagnosis is one node's unproven report of the pipeline stages that make no progress, and of the absent members.
type Diagnosis struct {
	Epoch  uint64  `json:"epoch"`
	Stalls []Stall `json:"stalls"`
	// Absent holds the members that are missing, whether or not a stage waits for them.
	Absent []MissingNode `json:"absent"`
	// OutsideSeals holds the seals for which starting consensus nodes wait.
	OutsideSeals []OutsideSeal `json:"outside_seals,omitempty"`
}

// Stall is a stage that waits for the NodeCount nodes of Role.
type Stall struct {
	// Stage is collection, ordering, execution, verification or sealing.
	Stage     string        `json:"stage"`
	Role      peer.Role     `json:"role"`
	NodeCount int           `json:"node_count"`
	Message   string        `json:"message"`
	Missing   []MissingNode `json:"missing"`
}

// MissingNode is a member that is unreachable, in an earlier epoch, convicted or unable to vote.
type MissingNode struct {
	Node    string `json:"node"`
	Address string `json:"address"`
	OperatorInfo
}
