package protocol

import "testing"

func FuzzParseCursor(f *testing.F) {
	for _, cursor := range []string{"", "0", "7.1.2", "7.4095.4095", "7.1", "7.4096.0", "-1", "1.2.3.4", "1099511627776"} {
		f.Add(cursor)
	}
	f.Fuzz(func(t *testing.T, cursor string) {
		location, err := ParseCursor(cursor)
		if err != nil {
			return
		}
		if parsed, err := ParseCursor(location.FormatCursor()); err != nil || parsed != location || UnpackLocation(location.Pack()) != location {
			t.Fatalf("cursor %q gives %+v, which does not survive formatting or packing; error: %v", cursor, location, err)
		}
	})
}
