package fleet

import (
	"bytes"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// getSigners returns the signer of SigningKey{letter} for each letter.
func getSigners(letters string) (signers []Signer) {
	for _, letter := range []byte(letters) {
		signers = append(signers, SigningKey{letter}.DeriveSigner())
	}
	return signers
}

// mustSign signs with the key of the first letter.
func mustSign(t testing.TB, content, letters string) string {
	signed, err := Sign([]byte(content), SigningKey{letters[0]}, getSigners(letters))
	require.NoError(t, err)
	return string(signed.GetSignedFile().Encode())
}

func verifyText(content, trusted string) error {
	return SplitSignature([]byte(content)).Verify(getSigners(trusted))
}

func TestSignedFileKeepsUnknownColumnsAndSurvivesAnEditor(t *testing.T) {
	extended := strings.NewReplacer("serial=1", "serial=1,owner=x", ",centre", ",owner,centre", ",false\n", ",me,false\n").Replace(formatFleet(t, mustBuild(t, sampleList, nil)))
	signed := mustSign(t, extended, "A")
	require.Contains(t, signed, "serial=2,owner=x")
	require.Contains(t, signed, ",me,false\n")
	for _, saved := range []string{signed, "\ufeff" + strings.ReplaceAll(signed, "\n", "\r\n"), strings.TrimSpace(signed), signed + "\n"} {
		parsed, err := Parse(strings.NewReader(saved))
		require.NoError(t, err)
		require.NoError(t, parsed.GetSignedFile().Verify(getSigners("A")))
		require.Equal(t, signed, formatFleet(t, parsed))
	}
}

func TestSignedVersion1FileGetsASerialNumber(t *testing.T) {
	signed, err := Parse(strings.NewReader(mustSign(t, strings.Replace(formatFleet(t, mustBuild(t, sampleList, nil)), ",serial=1", "", 1), "A")))
	require.NoError(t, err)
	require.EqualValues(t, 1, signed.GetSerial())
}

func TestEveryChangedOrMissingByteBreaksTheSignature(t *testing.T) {
	signed := []byte(mustSign(t, formatFleet(t, mustBuild(t, sampleList, nil)), "A"))
	for index := range len(signed) - 1 {
		changed := bytes.Clone(signed)
		changed[index] ^= 1
		require.Error(t, verifyText(string(changed), "A"), "byte %d changed", index)
		require.Error(t, verifyText(string(signed[:index]), "A"), "cut at byte %d", index)
	}
}

func TestSignerListsLeadFromAnyEarlierKeyToTheNewest(t *testing.T) {
	first := mustSign(t, formatFleet(t, mustBuild(t, sampleList, nil)), "AB")
	second := mustSign(t, first, "BC")
	third := mustSign(t, second, "CD")
	for _, trusted := range []string{"AB", "BC", "CD", "A"} {
		require.NoError(t, verifyText(mustSign(t, third, "DC"), trusted), trusted)
	}
	require.ErrorIs(t, verifyText(third, "E"), ErrBadSignature)
	require.ErrorIs(t, verifyText(mustSign(t, third, "A"), "AB"), ErrBadSignature, "a replaced key has added a list")

	// A has signed the first list, and B is removed. The holder of B appends that list again.
	replayed := SplitSignature([]byte(mustSign(t, first, "A")))
	firstList := regexp.MustCompile(`,signers=[^,\n]*`).FindString(first)
	replayed.Body = bytes.Replace(replayed.Body, []byte("\n"), []byte(firstList+"\n"), 1)
	replayed.Signature = SigningKey{'B'}.signMessage(getSignedMessage(fileContext, replayed.Body))
	require.ErrorIs(t, replayed.Verify(getSigners("AB")), ErrBadSignature)
}

// A has signed a list with B. The holder of B leaves out the list that has replaced B.
func TestNodeWithoutAFileTrustsNoSignerThatWasRemovedBeforeItsInstallation(t *testing.T) {
	first := mustSign(t, formatFleet(t, mustBuild(t, sampleList, nil)), "AB")
	require.NoError(t, verifyText(mustSign(t, mustSign(t, first, "AC"), "CD"), "AC"))
	for _, forged := range []string{mustSign(t, first, "BA"), mustSign(t, first, "BAC")} {
		require.ErrorIs(t, verifyText(forged, "AC"), ErrBadSignature)
	}
}

func TestBuildKeepsTheSignersAndDropsTheSignatureOfAChange(t *testing.T) {
	unsigned := mustBuild(t, sampleList, nil)
	signed, err := Parse(strings.NewReader(mustSign(t, formatFleet(t, unsigned), "AB")))
	require.NoError(t, err)
	require.NotEqual(t, unsigned.GetRevision(), signed.GetRevision())
	require.True(t, signed.Equal(mustBuild(t, sampleList, signed)))
	changed, err := signed.Revise(signed.Stations()[1:])
	require.NoError(t, err)
	require.ErrorIs(t, verifyText(formatFleet(t, changed), "A"), ErrUnsigned)
	resigned, err := Parse(strings.NewReader(mustSign(t, formatFleet(t, changed), "BA")))
	require.NoError(t, err)
	require.Equal(t, signed.GetSerial()+1, resigned.GetSerial())
	require.NoError(t, resigned.GetSignedFile().Verify(getSigners("A")))
}

// A centre knows only the revision that a station last reported, and that station may have taken the undone file since.
func TestUndoOfASignedFileHasANewRevision(t *testing.T) {
	original, err := Parse(strings.NewReader(mustSign(t, formatFleet(t, mustBuild(t, sampleList, nil)), "AB")))
	require.NoError(t, err)
	changed, err := original.Revise(original.Stations()[1:])
	require.NoError(t, err)
	undone := mustBuild(t, sampleList, changed)
	require.True(t, undone.HasSameStations(original))
	require.NotEqual(t, original.GetRevision(), undone.GetRevision())
}

func TestSigningKeyFileIsNoStationKeyFile(t *testing.T) {
	signingPath, stationPath := filepath.Join(t.TempDir(), "signing.key"), filepath.Join(t.TempDir(), "station.key")
	require.NoError(t, WriteSigningKey(signingPath, SigningKey{7}))
	require.NoError(t, WritePrivateKey(stationPath, PrivateKey{7}))
	key, err := LoadSigningKey(signingPath)
	require.NoError(t, err)
	require.Equal(t, SigningKey{7}, key)
	require.Equal(t, redactedKey, fmt.Sprintf("%x", key))
	_, err = LoadSigningKey(stationPath)
	require.ErrorContains(t, err, "keygen --signing")
	_, err = LoadPrivateKey(signingPath)
	require.ErrorContains(t, err, "not an X25519 key")
}

func FuzzSignedFile(f *testing.F) {
	const text = "gonogo-fleet,version=2,stations=1,next_id=2,serial=1\n" +
		"id,name,address,public_key,tower,tower_rate,x,y,link_class,link_rate,link_delay,relay_only,metered,centre\n" +
		"1,a,[::1]:1,0900000000000000000000000000000000000000000000000000000000000000,,,,,,,,false,false,false\n"
	first := mustSign(f, text, "AB")
	second := mustSign(f, first, "BC")
	f.Add([]byte(first))
	f.Add([]byte(second))
	f.Fuzz(func(t *testing.T, content []byte) {
		if parsed, err := Parse(bytes.NewReader(content)); err == nil && parsed.signed != nil {
			require.Equal(t, findSignerLists(parsed.signed.Body), parsed.signerLists)
		}
		if file := SplitSignature(content); file.Verify(getSigners("A")) == nil {
			require.Contains(t, []string{first, second}, string(file.Encode()))
		}
	})
}
