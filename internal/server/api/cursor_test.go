package api

import (
	"testing"
	"time"
)

func FuzzParseCursor(f *testing.F) {
	f.Add(string(cursor{epoch: 3, sequence: 9, time: time.UnixMilli(1_800_000_000_000)}.appendText(nil)))
	f.Add("________________________________")
	f.Fuzz(func(t *testing.T, text string) {
		parsed, err := parseCursor(text)
		if err != nil || text == "" {
			return
		}
		if again, err := parseCursor(string(parsed.appendText(nil))); err != nil || again != parsed {
			t.Fatalf("cursor %+v became %+v, error %v", parsed, again, err)
		}
	})
}
