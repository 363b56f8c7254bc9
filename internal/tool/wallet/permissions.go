package wallet

import (
	"fmt"
	"slices"
	"strings"

	"github.com/remint/remint/client"
	"github.com/remint/remint/internal/market"
)

const sponsorPermission = "sponsor"

// Permissions is the text form of Operation.Permissions: a list of names, separated by commas.
type Permissions uint64

func (p *Permissions) String() string {
	var names []string
	limits := market.MakeKeyLimits(uint64(*p), 0, 0)
	if limits.CanSponsor {
		names = append(names, sponsorPermission)
	}
	for _, kind := range limits.Kinds {
		names = append(names, kind.String())
	}
	return strings.Join(names, ",")
}

// Set adds the permissions that text names.
func (p *Permissions) Set(text string) error {
	grantable := market.ListGrantableKinds()
	for element := range strings.SplitSeq(text, ",") {
		name := strings.ReplaceAll(strings.TrimSpace(element), "-", "_")
		limits := client.KeyLimits{CanSponsor: name == sponsorPermission}
		index := slices.IndexFunc(grantable, func(kind market.OperationKind) bool { return kind.String() == name })
		if index >= 0 {
			limits.Kinds = grantable[index : index+1]
		} else if !limits.CanSponsor {
			return fmt.Errorf("permission %q, expected %s or one of %v", name, sponsorPermission, grantable)
		}
		*p |= Permissions(limits.MakeOperation(client.AccountKey{}).Permissions)
	}
	return nil
}
