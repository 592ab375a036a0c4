package fleet

import (
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The releases that wrote versions 1 and 2 built these files from testdata/version1_list.csv.
func TestLoadReadsEarlierVersions(t *testing.T) {
	list, err := os.ReadFile("testdata/version1_list.csv")
	require.NoError(t, err)
	for _, path := range []string{"testdata/version1.csv", "testdata/version2.csv"} {
		loaded, err := Load(path)
		require.NoError(t, err)
		require.Equal(t, mustBuild(t, string(list), nil).Stations(), loaded.Stations(), path)
		// Centres store revisions, and compare them with those of other releases.
		require.Equal(t, "fbbae55d", loaded.GetRevision().String(), path)
		require.NoError(t, loaded.CheckSuccessor(mustBuild(t, string(list), loaded)), path)
	}
}

func TestParseSkipsUnknownAttributesAndColumns(t *testing.T) {
	expected := mustBuild(t, sampleList, nil)
	extended := strings.NewReplacer("version=2", "version=3", "serial=1", "serial=1,signature=00ff", ",centre", ",owner,centre", ",false\n", ",,false\n").Replace(formatFleet(t, expected))
	parsed, err := Parse(strings.NewReader(extended))
	require.NoError(t, err)
	require.Equal(t, expected, parsed)
}

const centreList = `name,address,public_key,tower,Metered,Control Center,relay_only
a,[::1]:1,KEY1,north,yes,,
b,[::1]:2,KEY2,,,Operate,
c,[::1]:3,KEY3,north,no,observe,
d,[::1]:4,KEY4,,,no,yes
`

func TestBuildReadsMeteredAndCentreColumns(t *testing.T) {
	f := expectRoundTrip(t, mustBuild(t, centreList, nil))
	type roles struct {
		metered, isCentre, canOperate, canBeMember bool
		linkClass                                  string
	}
	for index, expected := range []roles{
		{metered: true, canBeMember: true, linkClass: "default"},
		{isCentre: true, canOperate: true, linkClass: "wired"},
		{isCentre: true, linkClass: "default"},
		{linkClass: "wired"},
	} {
		s := &f.Stations()[index]
		if actual := (roles{s.Link.Metered, s.IsCentre, s.CanOperate, s.CanBeMember(), s.Link.Class}); actual != expected {
			t.Errorf("%s is %+v, expected %+v", s.Name, actual, expected)
		}
	}
	if centres := f.ListCentres(); !slices.Equal(centres, []*Station{f.FindByName("b"), f.FindByName("c")}) {
		t.Errorf("centres are %v", centres)
	}
	for _, test := range []struct{ old, replacement, expected string }{
		{"Operate", "yes", `line 3: centre: "yes" is not no, observe or operate`},
		{"no,yes", "observe,yes", "line 5: relay_only and centre are both set"},
	} {
		_, _, err := Build(strings.NewReader(expandKeys(strings.Replace(centreList, test.old, test.replacement, 1))), nil)
		require.ErrorContains(t, err, test.expected)
	}
}

func TestNewKeepsLinkDefaultsOfMeteredStation(t *testing.T) {
	station := Station{ID: 1, Name: "a", Address: netip.MustParseAddrPort("[::1]:1"), PublicKey: PublicKey{1}, Link: Link{Metered: true}}
	expected := getDefaultLink(&station)
	expected.Metered = true
	if f, err := New([]Station{station}); err != nil || f.Stations()[0].Link != expected {
		t.Errorf("New returned %+v, %v, expected link %+v", f, err, expected)
	}
}

func TestRevisionDependsOnlyOnContent(t *testing.T) {
	original := mustBuild(t, strings.Replace(sampleList, ",3,4", ",0,4", 1), nil)
	text := formatFleet(t, original)
	lines := strings.SplitAfter(text, "\n")
	for _, test := range []struct {
		old, replacement string
		isEquivalent     bool
	}{
		{lines[2] + lines[3], lines[3] + lines[2], true},
		{"\n", "\r\n", true},
		{"2500kbit", "2.5Mbit", true},
		{",0,4", ",-0,4", true},
		{"next_id=4", "next_id=9", true},
		{"[::1]:2", "[::1]:9", false},
		{",b,", ",B,", false},
		{"45ms,false,false", "45ms,false,true", false},
		{"45ms,false,false,false", "45ms,false,false,observe", false},
	} {
		edited, err := Parse(strings.NewReader(strings.ReplaceAll(text, test.old, test.replacement)))
		if err != nil || !strings.Contains(text, test.old) {
			t.Fatalf("replacing %q: %v", test.old, err)
		}
		if (edited.GetRevision() == original.GetRevision()) != test.isEquivalent {
			t.Errorf("replacing %q with %q changed revision %v to %v", test.old, test.replacement, original.GetRevision(), edited.GetRevision())
		}
	}
}
