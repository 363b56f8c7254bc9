package state

// Prove returns what Trie.Prove returns for keys, which must be strictly ascending, or
// ErrMissingProof. The result equals the opened proof exactly if that reveals nothing else.
func (p *Partial) Prove(keys []Key) ([]byte, error) {
	for _, key := range keys {
		if _, err := p.Get(key); err != nil {
			return nil, err
		}
	}
	proof := appendProofHeader(nil, p.root, len(keys))
	if len(keys) == 0 || p.root.node == noNode {
		return proof, nil
	}
	return p.store.appendProof(proof, p.root, keys), nil
}
