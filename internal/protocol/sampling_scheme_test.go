package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/sampling"
)

// The stored ledgers of the tests have too few verifiers to tell the schemes apart.
func TestOnlyRules6HaveTheJointStages(t *testing.T) {
	committee := &protocol.Committee{}
	committee.Verifiers, committee.Parameters.SecurityBits = make([]protocol.Member, 546), 30
	for rules := protocol.Rules1; rules <= protocol.Rules6; rules++ {
		expected := sampling.Stage{SampleSize: 20, ApprovalCount: 20}
		if committee.Parameters.RulesVersion = rules; rules == protocol.Rules6 {
			expected = sampling.Stage{SampleSize: 19, ApprovalCount: 19}
		}
		require.Equal(t, expected, committee.Sampling().AssignVerifiers(&protocol.ResultHeader{}, bls.Signature{}).Stages()[0], "rules=%d", rules)
	}
}
