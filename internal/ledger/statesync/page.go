package statesync

import (
	"fmt"

	"github.com/remint/remint/internal/ledger/fetch"
	"github.com/remint/remint/internal/ledger/state"
	"github.com/remint/remint/internal/protocol"
	"github.com/remint/remint/internal/wire"
)

const (
	// PageLeafCount is the number of leaves in a Page, usually about 120 kB.
	PageLeafCount = 4096
	// maxPageProofBytes allows 64 bytes per leaf for its key, height and branch, and two paths.
	maxPageProofBytes = PageLeafCount*(state.MaxValueBytes+64) + 16<<10
)

// PageName names a fetch.Page: the Page with the first entries of Keys, at a sealed height from MinHeight on.
type PageName struct {
	Keys      state.KeyRange
	MinHeight uint64
}

// Code implements wire.Coder.
func (m *PageName) Code(c *wire.Codec) {
	m.Keys.Start.Code(c)
	m.Keys.End.Code(c)
	wire.Uint(c, &m.MinHeight)
}

// Page is a range proof against the state root of Seal.
type Page struct {
	Seal  protocol.Seal
	Proof []byte
}

// Code implements wire.Coder.
func (p *Page) Code(c *wire.Codec) {
	p.Seal.Code(c)
	c.Bytes(&p.Proof, maxPageProofBytes)
}

// CheckedPage is a page that is proven against stateRoot, which has a valid seal of height.
type CheckedPage struct {
	*state.RangePage
	height    uint64
	stateRoot protocol.Hash
}

// CheckPage verifies the seal and the range proof of the encoded Page with name.
func CheckPage(committee *protocol.Committee, data []byte, name *PageName) (checked CheckedPage, err error) {
	var page Page
	if err := wire.Decode(data, &page); err != nil {
		return checked, err
	}
	if err := committee.Signatures().VerifySeal(&page.Seal); err != nil {
		return checked, err
	}
	if checked.height = page.Seal.Header.Height; checked.height < name.MinHeight {
		return checked, fmt.Errorf("%w: page of height %d, expected at least %d", fetch.ErrUnusable, checked.height, name.MinHeight)
	}
	checked.stateRoot = page.Seal.Header.StateRoot
	checked.RangePage, err = state.OpenRange(checked.stateRoot, page.Proof, name.Keys, PageLeafCount)
	return checked, err
}
