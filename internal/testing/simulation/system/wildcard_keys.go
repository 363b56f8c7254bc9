//go:build fakecrypto

package system

import (
	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/protocol"
)

// setWildcardKeys keeps the signatures of identities valid in any mutation of their messages.
func setWildcardKeys(identities []protocol.Identity) {
	var nodeKeys []eddsa.PublicKey
	var blsKeys []*bls.PublicKey
	for _, identity := range identities {
		if identity.NodeKey != nil {
			nodeKeys = append(nodeKeys, identity.NodeKey.Public())
		}
		for _, key := range []*bls.PrivateKey{identity.VoteKey, identity.ShareKey} {
			if key != nil {
				blsKeys = append(blsKeys, key.Public())
			}
		}
	}
	eddsa.SetWildcardKeys(nodeKeys...)
	bls.SetWildcardKeys(blsKeys...)
}
