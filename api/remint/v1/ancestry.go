package remintv1

import "slices"

// AnchoredRequest is a request that can ask for an Ancestry.
type AnchoredRequest interface {
	GetAncestry() *AncestryRequest
}

// AnchoredResponse is the response to an AnchoredRequest.
type AnchoredResponse interface {
	GetAncestry() *Ancestry
	// ListFields returns the field of the Ancestry, and that of each receipt and value proof that it covers.
	ListFields() (ancestry **Ancestry, proofs []*[]byte)
}

// appendProofs leaves out the empty fields.
func appendProofs(proofs []*[]byte, fields ...*[]byte) []*[]byte {
	return append(proofs, slices.DeleteFunc(fields, func(field *[]byte) bool { return len(*field) == 0 })...)
}

func appendEventProofs(proofs []*[]byte, events []*Event) []*[]byte {
	for _, event := range events {
		if event.Outcome != nil {
			proofs = appendProofs(proofs, &event.Outcome.Receipt)
		}
		proofs = appendEventProofs(appendProofs(proofs, &event.AmountsProof), event.Operations)
	}
	return proofs
}

func (x *HistoryProof) listProofs() []*[]byte {
	if x == nil {
		return nil
	}
	return appendProofs(nil, &x.Upper, &x.Lower, &x.Origin, &x.Status, &x.Progress)
}

// ListFields implements AnchoredResponse.
func (x *ListTransactionsResponse) ListFields() (**Ancestry, []*[]byte) {
	return &x.Ancestry, appendEventProofs(x.Completeness.listProofs(), x.Events)
}

// ListFields implements AnchoredResponse.
func (x *ListItemHistoryResponse) ListFields() (**Ancestry, []*[]byte) {
	return &x.Ancestry, appendEventProofs(x.Completeness.listProofs(), x.Events)
}

// ListFields implements AnchoredResponse.
func (x *ListSalesResponse) ListFields() (**Ancestry, []*[]byte) {
	return &x.Ancestry, appendEventProofs(nil, x.Events)
}

// ListFields implements AnchoredResponse.
func (x *StreamEventsResponse) ListFields() (**Ancestry, []*[]byte) {
	return &x.Ancestry, appendEventProofs(nil, x.Events)
}

// ListFields implements AnchoredResponse.
func (x *ListItemsResponse) ListFields() (**Ancestry, []*[]byte) {
	proofs := appendProofs(nil, &x.CountersProof, &x.StatusProof)
	for _, row := range x.Items {
		proofs = appendProofs(proofs, &row.Proof)
		for index := range row.ReferenceProofs {
			proofs = appendProofs(proofs, &row.ReferenceProofs[index])
		}
	}
	return &x.Ancestry, proofs
}

// ListFields implements AnchoredResponse.
func (x *ListPayoutsResponse) ListFields() (_ **Ancestry, proofs []*[]byte) {
	for _, payout := range x.Payouts {
		proofs = appendProofs(proofs, &payout.PoolProof, &payout.AccountProof)
	}
	return &x.Ancestry, proofs
}
