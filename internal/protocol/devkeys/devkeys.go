// Package devkeys deals the keys of a development network from one seed. Whoever knows the seed
// controls the network, so only development networks and tests use it.
package devkeys

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/remint/remint/internal/crypto/bls"
	"github.com/remint/remint/internal/crypto/eddsa"
	"github.com/remint/remint/internal/parallel"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/protocol/peer"
)

// AccountBalance is the genesis balance of a development account.
const AccountBalance = 1_000_000

// Size is the number of registered nodes of each role.
type Size struct {
	Clusters, ClusterSize, Consensus, Executors, Verifiers int
}

func deriveSeed(seed protocol.Hash, purpose string, index uint64) [32]byte {
	return sha256.Sum256(binary.BigEndian.AppendUint64(append(seed[:], purpose...), index))
}

// DeriveAccountKey returns the key of a genesis account, from the genesis file's DevelopmentSeed.
func DeriveAccountKey(seed protocol.Hash, account uint64) *eddsa.PrivateKey {
	return eddsa.NewPrivateKey(deriveSeed(seed, "account", account))
}

// DeriveAccountKeys returns the public keys of the first accountCount accounts, using all cores.
func DeriveAccountKeys(seed protocol.Hash, accountCount uint64) []eddsa.PublicKey {
	const groupSize = 4096
	keys := make([]eddsa.PublicKey, accountCount)
	parallel.ForEach((len(keys)+groupSize-1)/groupSize, func(group int) {
		for account := group * groupSize; account < min((group+1)*groupSize, len(keys)); account++ {
			keys[account] = DeriveAccountKey(seed, uint64(account)).Public()
		}
	})
	return keys
}

// DeriveNodeKey returns the node key of id, in any role.
func DeriveNodeKey(secret protocol.Hash, id peer.ID) *eddsa.PrivateKey {
	return eddsa.NewPrivateKey(deriveSeed(secret, "node/"+id.Role.String(), uint64(id.Index)))
}

// Deal returns a development genesis with default parameters and the identities of its nodes. The
// caller sets the addresses, TimeMs, AccountCount and StateRoot. The genesis does not reveal secret.
func Deal(secret protocol.Hash, size Size) (*protocol.Genesis, map[peer.ID]protocol.Identity) {
	sealKey, shares := bls.Deal(deriveSeed(secret, "seal", 0), size.Consensus, size.Consensus-peer.ComputeFaultBound(size.Consensus))
	genesis := &protocol.Genesis{
		Version: protocol.Version, Name: "devnet", Development: true, DevelopmentSeed: deriveSeed(secret, "accounts", 0),
		Parameters: protocol.GetDefaultParameters(), SealKey: sealKey,
		Collectors: make([]protocol.Member, size.Clusters*size.ClusterSize), Consensus: make([]protocol.Member, size.Consensus),
		Executors: make([]protocol.Member, size.Executors), Verifiers: make([]protocol.Member, size.Verifiers),
	}
	identities := map[peer.ID]protocol.Identity{}
	for role := range peer.Gateway {
		members := genesis.GetMembers(role)
		for index := range members {
			id, member := peer.ID{Role: role, Index: index}, &members[index]
			identity := protocol.Identity{NodeKey: DeriveNodeKey(secret, id)}
			member.NodeKey = identity.NodeKey.Public()
			if role == peer.Collector {
				member.Cluster = index / size.ClusterSize
			}
			if role == peer.Consensus || role == peer.Verifier {
				identity.VoteKey = bls.NewPrivateKey(deriveSeed(secret, "vote/"+role.String(), uint64(index)))
				member.VoteKey, member.Possession = identity.VoteKey.Public(), identity.VoteKey.ProvePossession()
			}
			if role == peer.Consensus {
				identity.ShareKey, member.ShareKey = shares[index], shares[index].Public()
			}
			identities[id] = identity
		}
	}
	return genesis, identities
}
