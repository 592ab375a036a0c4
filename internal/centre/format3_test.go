package centre_test

import (
	"encoding/hex"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// restoreDump returns a disk with a centre's database that has the keys and values in the file at path.
func restoreDump(t *testing.T, path string) vfs.FS {
	dump, err := os.ReadFile(path)
	require.NoError(t, err)
	fs := vfs.NewMem()
	db, err := pebble.Open("centre", &pebble.Options{FS: fs, FormatMajorVersion: pebble.FormatTableFormatV6})
	require.NoError(t, err)
	for line := range strings.FieldsSeq(string(dump)) {
		key, value, _ := strings.Cut(line, "=")
		require.NoError(t, db.Set(parseValue(t, hex.DecodeString, key), parseValue(t, hex.DecodeString, value), pebble.Sync))
	}
	require.NoError(t, db.Close())
	return fs
}

// The stations hold none of the dump's decisions, so every answer rests on the centre's database.
func TestKeysAndAttemptsOfFormat3KeepTheirEffect(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	runVirtualFleet(t, 4, func(f *virtualFleet) {
		f.runFor(10 * time.Minute)
		f.startCentreOnDisk(f.nodes[4], restoreDump(f.t, "database/testdata/format3.txt"))
		upgraded := f.nodes[4].centre
		buildRequest := func(key, text, previous string, members []*virtualNode) decision.Request {
			request := buildOrder(members...)
			request.IdempotencyKey, request.Action = key, text
			request.RetryOf, _ = decision.ParseID(previous)
			return request
		}
		const first, second, third = "03e6nm5aem0000n7jdxp9e6a", "03e6nmcscr0000mp6sxasdkt", "03e6nmm8pc0000nhx69j8m2v"
		for expected, request := range map[string]decision.Request{
			"03e6nkxzwg0000e13k4a0b0k": buildRequest("switched", "open 1", "", f.stations[:3]),
			first:                      buildRequest("first", "open 2", "", f.stations),
			second:                     buildRequest("second", "open 2, second try", first, f.stations[1:]),
			third:                      buildRequest("third", "open 2, second try", second, f.stations[1:]),
		} {
			require.Equal(f.t, expected, f.openDecision(upgraded, request).String(), "repeat")
		}
		for expected, request := range map[string]decision.Request{
			"opened decision 03e6nkxzwg0000e13k4a0b0k":          buildRequest("switched", "open 9", "", f.stations[:3]),
			"the key has been used for a different request":     buildRequest("unanswered", "open 5", "", f.stations[2:]),
			"attempt " + third + " of this action has switched": buildRequest("new", "open 2", first, f.stations),
		} {
			_, err := f.tryOpen(upgraded, request)
			f.requireCode(err, decision.CodeConflict)
			require.ErrorContains(f.t, err, expected)
		}
		f.requireExecutionCount(0)
		f.openDecision(upgraded, buildRequest("unanswered", "open 5", "", f.stations[:2]))
		f.requireExecutionCount(1)
	})
}
