package fleetsync

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	_ "github.com/pelham-grid/gonogo/internal/testbed/fixedseed"
)

var (
	firstKey, secondKey, foreignKey = fleet.SigningKey{1}, fleet.SigningKey{2}, fleet.SigningKey{3}
	trustedSigners                  = []fleet.Signer{firstKey.DeriveSigner(), secondKey.DeriveSigner()}
)

// signFleet makes the keys the signers, and signs with the first.
func signFleet(t testing.TB, f *fleet.Fleet, keys ...fleet.SigningKey) *fleet.Fleet {
	var content bytes.Buffer
	require.NoError(t, fleet.Write(&content, f))
	var signers []fleet.Signer
	for _, key := range keys {
		signers = append(signers, key.DeriveSigner())
	}
	signed, err := fleet.Sign(content.Bytes(), keys[0], signers)
	require.NoError(t, err)
	return signed
}

// newSnapshot has one cell, whose relay has the ID 1 and whose secondary relay has the ID 2.
func newSnapshot(t testing.TB, stationCount int) *Snapshot {
	stations := make([]fleet.Station, stationCount)
	for index := range stations {
		stations[index] = fleet.Station{
			ID: fleet.StationID(index + 1), Name: fmt.Sprint("s", index), PublicKey: sha256.Sum256(fmt.Append(nil, index)),
			Address: netip.AddrPortFrom(netip.IPv6Loopback(), uint16(index+1)),
		}
	}
	f, err := fleet.New(stations)
	require.NoError(t, err)
	snapshot, err := NewSnapshot(signFleet(t, f, firstKey, secondKey), trustedSigners, nil)
	require.NoError(t, err)
	return snapshot
}

// reviseFleet removes the last station, and gives the last rekeyedCount of the others new keys and ports.
func reviseFleet(t testing.TB, f *fleet.Fleet, rekeyedCount int) *fleet.Fleet {
	stations := slices.Clone(f.Stations()[:len(f.Stations())-1])
	for index := len(stations) - rekeyedCount; index < len(stations); index++ {
		s := &stations[index]
		s.PublicKey, s.Address = sha256.Sum256(s.PublicKey[:]), netip.AddrPortFrom(s.Address.Addr(), s.Address.Port()+30_000)
	}
	next, err := f.Revise(stations)
	require.NoError(t, err)
	return next
}

func acceptRevision(t testing.TB, s *Snapshot, rekeyedCount int) *Snapshot {
	next, err := s.AcceptFile(signFleet(t, reviseFleet(t, s.Fleet, rekeyedCount), firstKey, secondKey).GetSignedFile().Encode())
	require.NoError(t, err)
	return next
}

func encodeUpdate(base *Snapshot, target *fleet.Fleet) []byte {
	file := target.GetSignedFile()
	return append(codec.AppendBytes(nil, computePatch(base.body, file.Body)), file.Signature[:]...)
}

func TestPatchGivesTheNewText(t *testing.T) {
	lines := rapid.SliceOf(rapid.SampledFrom([]string{"a,", "removed=12345678,", "\n", "a row of some length\n", "another,row,of,some,length\n", "x"}))
	rapid.Check(t, func(t *rapid.T) {
		oldText, newText := strings.Join(lines.Draw(t, "old"), ""), strings.Join(lines.Draw(t, "new"), "")
		result, err := applyPatch([]byte(oldText), computePatch([]byte(oldText), []byte(newText)), len(newText))
		require.NoError(t, err)
		require.Equal(t, newText, string(result))
	})
}

func TestUpdateGrowsWithTheChangeAndNotWithTheFleet(t *testing.T) {
	snapshots := []*Snapshot{newSnapshot(t, 2000)}
	for range 3 {
		snapshots = append(snapshots, acceptRevision(t, snapshots[len(snapshots)-1], 0))
	}
	newest := snapshots[3]
	require.Less(t, len(newest.findUpdate(snapshots[2].digest)), 170)
	require.Less(t, len(newest.findUpdate(snapshots[0].digest)), 400)

	// A node that has skipped revisions, and has then restarted, still has a short update for each of them.
	skipper, err := snapshots[0].acceptUpdate(newest.findUpdate(snapshots[0].digest))
	require.NoError(t, err)
	restarted, err := NewSnapshot(skipper.Fleet, trustedSigners, skipper.EncodeHistory())
	require.NoError(t, err)
	require.Equal(t, newest.findUpdate(snapshots[1].digest), restarted.findUpdate(snapshots[1].digest))

	for name, history := range map[string][]byte{"outdated": snapshots[2].EncodeHistory(), "damaged": newest.EncodeHistory()[1:], "absent": nil} {
		server, err := NewSnapshot(newest.Fleet, trustedSigners, history)
		require.NoError(t, err, name)
		accepted, err := snapshots[1].acceptUpdate(server.findUpdate(snapshots[1].digest))
		require.NoError(t, err, name)
		require.True(t, accepted.Fleet.Equal(newest.Fleet), name)
		require.Less(t, len(accepted.findUpdate(snapshots[1].digest)), 200, name)
	}
}

func TestUpdateCarriesUnknownColumnsAndAttributes(t *testing.T) {
	base := newSnapshot(t, 5)
	extended := strings.NewReplacer("serial=1", "serial=2,owner=x", ",centre\n", ",owner,centre\n", ",false\n", ",me,false\n").Replace(string(base.body))
	signed, err := fleet.Sign([]byte(extended), firstKey, trustedSigners)
	require.NoError(t, err)
	accepted, err := base.acceptUpdate(encodeUpdate(base, signed))
	require.NoError(t, err)
	require.Equal(t, extended, string(accepted.Fleet.GetSignedFile().Body))
}

func TestBadRevisionsAreRefusedWithTheirReason(t *testing.T) {
	testutil.SkipIfShort(t)
	oldest := newSnapshot(t, 9)
	older := acceptRevision(t, oldest, 0)
	base, err := older.AcceptFile(signFleet(t, older.Fleet, secondKey).GetSignedFile().Encode())
	require.NoError(t, err)
	valid := signFleet(t, reviseFleet(t, base.Fleet, 0), secondKey)
	withOldSigners := reviseFleet(t, reviseFleet(t, older.Fleet, 0), 0)
	// A CSV reader still finds the signer lists in quoted cells.
	quotedBody := regexp.MustCompile(`,(signers=[^,\n]*)`).ReplaceAll(valid.GetSignedFile().Body, []byte(`,"$1"`))
	quotedDigest := sha256.Sum256(quotedBody)
	signature := ed25519.Sign(ed25519.NewKeyFromSeed(firstKey[:]), append([]byte("gonogo fleet file\x00"), quotedDigest[:]...))
	withQuotedSigners, err := (&fleet.SignedFile{Body: quotedBody, Signature: fleet.Signature(signature)}).Parse()
	require.NoError(t, err)
	require.NoError(t, withQuotedSigners.GetSignedFile().Verify(trustedSigners))
	for name, test := range map[string]struct {
		revision *fleet.Fleet
		expected Reason
	}{
		"foreign key":                 {signFleet(t, valid, foreignKey), ReasonSignature},
		"replaced key":                {signFleet(t, valid, firstKey), ReasonSignature},
		"replaced key, previous list": {signFleet(t, withOldSigners, firstKey, secondKey), ReasonSignature},
		"replaced key, quoted lists":  {withQuotedSigners, ReasonSignature},
		"replay":                      {oldest.Fleet, ReasonOutdated},
		"same serial number":          {signFleet(t, reviseFleet(t, older.Fleet, 1), secondKey, firstKey), ReasonOutdated},
	} {
		_, err := base.AcceptFile(test.revision.GetSignedFile().Encode())
		require.Equal(t, test.expected, GetReason(err), "%s as a file: %v", name, err)
		_, err = base.acceptUpdate(encodeUpdate(base, test.revision))
		require.Equal(t, test.expected, GetReason(err), "%s as an update: %v", name, err)
	}
	update := encodeUpdate(base, valid)
	for length := range update {
		_, err := base.acceptUpdate(update[:length])
		require.Equal(t, ReasonMalformed, GetReason(err), "%d of %d bytes: %v", length, len(update), err)
	}
	_, err = base.acceptUpdate(update)
	require.NoError(t, err)

	huge := bytes.Repeat(base.body[len(base.body)-80:], fleet.MaxFileBytes/80+1)
	_, err = base.AcceptFile(huge)
	require.Equal(t, ReasonOversized, GetReason(err))
	_, err = base.acceptUpdate(append(codec.AppendBytes(nil, computePatch(nil, huge)), make([]byte, len(fleet.Signature{}))...))
	require.Equal(t, ReasonOversized, GetReason(err))
}

func TestWorkForAnUpdateIsBoundedAndNoNodeServesMore(t *testing.T) {
	testutil.SkipIfShort(t)
	base := newSnapshot(t, 200)
	next := acceptRevision(t, base, 0)
	// The first patch repeats the text up to over half of the limit of a file, and the last one gives that of next.
	repeatCount := fleet.MaxFileBytes/2/len(base.body) + 1
	large := bytes.Repeat(base.body, repeatCount)
	first, last := computePatch(base.body, large), computePatch(base.body, next.body)
	identity := compressInstructions(appendInstruction(nil, nil, 0, len(large)))
	buildUpdate := func(largeCount int) []byte {
		return slices.Concat(codec.AppendBytes(nil, first), bytes.Repeat(codec.AppendBytes(nil, identity), largeCount-1),
			codec.AppendBytes(nil, last), next.Fleet.GetSignedFile().Signature[:])
	}
	_, err := base.acceptUpdate(buildUpdate(maxSteps - 1))
	require.Equal(t, ReasonOversized, GetReason(err))

	server, err := base.acceptUpdate(buildUpdate(2))
	require.NoError(t, err)
	require.Less(t, len(server.findUpdate(base.digest)), len(server.complete))
	server.steps[0].resultBytes = maxExpandedBytes
	require.Equal(t, server.complete, server.findUpdate(base.digest))
}

func FuzzUpdate(f *testing.F) {
	base := newSnapshot(f, 4)
	next := acceptRevision(f, base, 1)
	f.Add(next.findUpdate(base.digest))
	f.Add(next.complete)
	f.Fuzz(func(t *testing.T, update []byte) {
		if accepted, err := base.acceptUpdate(update); err == nil {
			require.Equal(t, next.body, accepted.body)
		} else {
			require.NotEqual(t, ReasonUnusable, GetReason(err))
		}
	})
}

func FuzzHistory(f *testing.F) {
	snapshot := acceptRevision(f, newSnapshot(f, 4), 1)
	history := snapshot.EncodeHistory()
	f.Add(history[:len(history)-sha256.Size])
	f.Fuzz(func(t *testing.T, content []byte) {
		checksum := sha256.Sum256(content)
		loaded, err := NewSnapshot(snapshot.Fleet, trustedSigners, slices.Concat(content, checksum[:]))
		require.NoError(t, err)
		require.NotEmpty(t, loaded.findUpdate(snapshot.steps[0].base))
	})
}
