package protocol

import (
	"fmt"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/remint/remint/internal/wire"
)

const maxOperatorTextBytes = 100

// OperatorInfo says who runs a node. It is that node's own claim, so readers must treat it as untrusted text.
type OperatorInfo struct {
	Operator string `json:"operator,omitempty"`
	Contact  string `json:"contact,omitempty"`
}

// CheckText returns an error unless each field is one short line of printable characters.
func (o OperatorInfo) CheckText() error {
	isUnprintable := func(character rune) bool { return !unicode.IsPrint(character) || character == utf8.RuneError }
	for _, text := range []string{o.Operator, o.Contact} {
		if len(text) > maxOperatorTextBytes || strings.TrimSpace(text) != text || strings.ContainsFunc(text, isUnprintable) {
			return fmt.Errorf("operator=%.200q and contact=%.200q must each have at most %d bytes of printable characters, without surrounding white space",
				o.Operator, o.Contact, maxOperatorTextBytes)
		}
	}
	return nil
}

// encodeOperators encodes nothing unless a member has an OperatorInfo, so that earlier genesis files keep their hash.
func (g *Genesis) encodeOperators(c *wire.Codec) {
	members := g.listAllMembers()
	if !slices.ContainsFunc(members, func(member Member) bool { return member.OperatorInfo != OperatorInfo{} }) {
		return
	}
	encodeText(c, "operators")
	for _, member := range members {
		encodeText(c, member.Operator)
		encodeText(c, member.Contact)
	}
}
