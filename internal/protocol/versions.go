package protocol

import (
	"encoding/json"
	"fmt"
)

// Versions is what a binary implements, or what an epoch requires of one. Binaries of different
// releases exchange its JSON form, which therefore never changes.
type Versions struct {
	// PeerProtocol covers the frame format and the encodings of all messages. A binary speaks only one.
	// It is 0 in a requirement that names none.
	PeerProtocol uint64       `json:"peer_protocol"`
	Rules        RulesVersion `json:"rules_version"`
}

// Implemented describes this binary. Only the initialization of a test build modifies it.
var Implemented = Versions{PeerProtocol: 6, Rules: LatestRules}

// Covers reports whether neither version of v is below that of required.
func (v Versions) Covers(required Versions) bool {
	return v.PeerProtocol >= required.PeerProtocol && v.Rules >= required.Rules
}

// CheckImplemented returns an error unless this binary covers v.
func (v Versions) CheckImplemented() error {
	if !Implemented.Covers(v) {
		return fmt.Errorf("the network requires %s, but this binary has %s: stage or install a newer one", v, Implemented)
	}
	return nil
}

func (v Versions) String() string {
	if v.PeerProtocol == 0 {
		return fmt.Sprintf("rules version %d", v.Rules)
	}
	return fmt.Sprintf("peer protocol %d and rules version %d", v.PeerProtocol, v.Rules)
}

// readNamedVersions returns the versions in the JSON form of a Genesis or a Change. It ignores all
// other fields, because later versions may add some. The caller reports malformed data.
func readNamedVersions(data []byte) Versions {
	var file struct {
		PeerProtocol uint64 `json:"peer_protocol"`
		Parameters   struct {
			RulesVersion RulesVersion `json:"rules_version"`
		} `json:"parameters"`
	}
	_ = json.Unmarshal(data, &file)
	return Versions{PeerProtocol: file.PeerProtocol, Rules: file.Parameters.RulesVersion}
}

// GetVersions returns what the epoch requires of a node's binary.
func (c *Committee) GetVersions() Versions {
	return Versions{PeerProtocol: c.peerProtocol, Rules: c.Parameters.RulesVersion}
}

// GetRunningVersions returns what a node with this binary uses in the epoch.
func (c *Committee) GetRunningVersions() Versions {
	return Versions{PeerProtocol: Implemented.PeerProtocol, Rules: c.Parameters.RulesVersion}
}

// ReadNextVersions returns what the epoch after the Change with the JSON form changeData requires.
func (r ChangeRules) ReadNextVersions(changeData []byte) Versions {
	named := readNamedVersions(changeData)
	return Versions{PeerProtocol: max(r.committee.peerProtocol, named.PeerProtocol), Rules: max(r.committee.Parameters.RulesVersion, named.Rules)}
}
