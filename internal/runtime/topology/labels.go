package topology

import "fmt"

// Labeling selects the site labels that nodes register. It does not affect their delays.
type Labeling string

// The zero Labeling is TrueLabels.
const (
	TrueLabels Labeling = "true"
	// NoLabels leaves every label empty.
	NoLabels Labeling = "none"
	// WrongLabels names existing sites, independently of the true ones.
	WrongLabels Labeling = "wrong"
	// UniqueLabels gives each node of a role its own label.
	UniqueLabels Labeling = "unique"
)

// MarshalText implements encoding.TextMarshaler.
func (l Labeling) MarshalText() ([]byte, error) { return []byte(l), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (l *Labeling) UnmarshalText(text []byte) error {
	switch parsed := Labeling(text); parsed {
	case TrueLabels, NoLabels, WrongLabels, UniqueLabels:
		*l = parsed
		return nil
	}
	return fmt.Errorf("site labels %q, expected true, none, wrong or unique", text)
}

// GetLabel returns the label of the node with index in its role, whose true site is site.
func (t *Topology) GetLabel(labeling Labeling, index, site int) string {
	switch labeling {
	case NoLabels:
		return ""
	case WrongLabels:
		return t.Sites[t.GetSite(index/len(t.Sites))]
	case UniqueLabels:
		return fmt.Sprint(t.Sites[site], "-", index)
	default:
		return t.Sites[site]
	}
}
