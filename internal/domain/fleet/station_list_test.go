package fleet

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const twoLinkList = `name,address,public_key,tower,backup_tower,backup_link_rate,metered
a,[::1]:1,KEY1,north,carrier,1Mbit,no
b,[::1]:2,KEY2,north,,,yes
c,[::1]:3,KEY3,,,,no
`

func TestStationListVariantsGiveTheSameFleet(t *testing.T) {
	expected := mustBuild(t, twoLinkList, nil)
	for _, replacement := range [][]string{
		{"north,,,", "north,None,,"},
		{"north,,,", "north,no,N/A,"},
		{"north,,,", "north,—,-,"},
		{"north,,,", "north,(none),,"},
		{"north,,,", "north,None.,[n/a],"},
		{"north,,,", "north,No backup,,"},
		{"KEY3,,", "KEY3,n/a,"},
		{"backup_tower", "Tower (backup)"},
		{"backup_link_rate", "Link rate [Backup]"},
		{"backup_link_rate", "Link rate (backup Mbit)", "1Mbit", "1"},
		{",tower,", ",Tower (primary),"},
		{"\nb,", "\n# Added in May\nb,"},
		{"name,", "#,name,", "\na,", "\n#1,a,", "\nb,", "\n#2,b,", "\nc,", "\n#3,c,"},
		{"metered", "metered,notes"},
	} {
		list := strings.NewReplacer(replacement...).Replace(twoLinkList)
		actual, _, err := Build(strings.NewReader(expandKeys(list)), nil)
		require.NoError(t, err, list)
		require.Equal(t, expected.Stations(), actual.Stations(), list)
	}
}

func TestAmbiguousStationListIsRefused(t *testing.T) {
	for expected, replacement := range map[string][]string{
		`line 3: starts with "#"`:                                {"\nb,", "\n#b,"},
		`line 4: starts with "#"`:                                {"name,", "region,name,", "\na,", "\nx,a,", "\nb,", "\nx,b,", "\nc,", "\n# x,c,"},
		"line 3: has 4 cells, but the header has 7":              {"north,,,yes", "nor"},
		`line 3: backup_tower "yes" may not be a tower's name`:   {"north,,,", "north,yes,,"},
		`line 3: backup_tower "#N/A" may not be a tower's name`:  {"north,,,", "north,#N/A,,"},
		`line 1: column "Tower (standby)" may not mean tower`:    {",tower,", ",Tower (standby),"},
		`line 1: column "Public key (old)" may not mean`:         {"public_key", "Public key (old)"},
		`line 1: column "Metered (backup)" may not mean metered`: {"metered", "Metered (backup)"},
		`line 4: tower "NO" may be a name or mean no tower`:      {"KEY3,,", "KEY3,NO,"},
		`line 3: tower "north." differs from "north" only`:       {"KEY2,north", "KEY2,north."},
		`line 3: tower "ｎｏｒｔｈ" differs from "north" only`:        {"KEY2,north", "KEY2,ｎｏｒｔｈ"},
	} {
		_, _, err := Build(strings.NewReader(expandKeys(strings.NewReplacer(replacement...).Replace(twoLinkList))), nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestNameWithANumberSignStaysValidInAFleetThatHasIt(t *testing.T) {
	stations := slices.Clone(mustBuild(t, twoLinkList, nil).Stations())
	stations[1].Name = "#B pump"
	previous, err := New(stations)
	require.NoError(t, err)
	require.True(t, mustBuild(t, strings.Replace(twoLinkList, "\nb,", "\n#B pump,", 1), previous).HasSameStations(previous))
}

func TestReplacedKeysStayOnRecord(t *testing.T) {
	rekeyedList := strings.Replace(twoLinkList, "KEY2", "KEY4", 1)
	f := mustBuild(t, rekeyedList, mustBuild(t, twoLinkList, nil))
	f = mustBuild(t, rekeyedList[:strings.Index(rekeyedList, "\nb,")], expectRoundTrip(t, f))
	f = expectRoundTrip(t, mustBuild(t, rekeyedList, f))
	require.Equal(t, []bool{false, true, false}, []bool{f.HasReplacedKey(1), f.HasReplacedKey(2), f.HasReplacedKey(3)})
}

// Two files with one serial number have added stations, and so given one ID to two of them. These are the steps of the manual.
func TestTwoFilesWithOneSerialNumberAreMerged(t *testing.T) {
	const firstRows, secondRows = "d,[::1]:4,KEY4,,,,no\n", "e,[::1]:5,KEY5,,,,no\nf,[::1]:6,KEY6,,,,no\n"
	base := mustBuild(t, twoLinkList, nil)
	first, second := mustBuild(t, twoLinkList+firstRows, base), mustBuild(t, twoLinkList+secondRows, base)
	for _, test := range []struct {
		base *Fleet
		rows string
	}{{first, firstRows}, {second, secondRows}} {
		merged := mustBuild(t, twoLinkList+firstRows+secondRows, test.base)
		merged = mustBuild(t, twoLinkList+firstRows+secondRows, mustBuild(t, twoLinkList+test.rows, merged))
		require.NoError(t, first.CheckSuccessor(merged))
		require.NoError(t, second.CheckSuccessor(merged))
	}
}
