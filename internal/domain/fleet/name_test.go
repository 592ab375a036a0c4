package fleet

import (
	"encoding/csv"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// formatList returns a station list that is valid apart from names.
func formatList(names ...string) string {
	list := "name,address,public_key\n"
	for index, name := range names {
		list += JoinNames([]string{name, fmt.Sprintf("[::1]:%d", index+1), PublicKey{byte(index + 1), 1}.String()}, ',') + "\n"
	}
	return list
}

var printableNames = []string{
	"Mill Lane", "Dam (Lower) [2]", "QUARRY 132/33KV S/S", "Côte-d'Été", "Ford, East", `Plant "B"`, "#4: yard; spare", "../up",
	"Подстанция № 7", "東変電所", "پست\u200cبرق", "007", "null", `a\b`, "<b>&", strings.Repeat("é", MaxNameBytes/2),
}

func TestPrintableNamesSurviveBuildAndParse(t *testing.T) {
	f := expectRoundTrip(t, mustBuild(t, formatList(printableNames...), nil))
	for index, name := range printableNames {
		require.Equal(t, name, f.Stations()[index].Name, "name")
		require.Equal(t, &f.Stations()[index], f.FindByName(name), "result of FindByName")
	}
}

func TestNamesThatDifferOnlyInEncodingAreEqual(t *testing.T) {
	const canonical = "Pr\u00e9 Nord"
	original := mustBuild(t, formatList("other", canonical), nil)
	for _, variant := range []string{"Pre\u0301 Nord", "Pr\u00e9\u00a0Nord", " Pr\u00e9  Nord ", "Pr\u00e9\nNord"} {
		require.Equal(t, &original.Stations()[1], original.FindByName(variant), "result of FindByName")
		// The key and the address change too, so only the name can preserve the ID.
		rebuilt := mustBuild(t, strings.Replace(formatList(variant), PublicKey{1, 1}.String(), "KEY9", 1), original).Stations()[0]
		if rebuilt.Name != canonical || rebuilt.ID != 2 {
			t.Errorf("%q became %q with ID %d", variant, rebuilt.Name, rebuilt.ID)
		}
		_, _, err := Build(strings.NewReader(formatList(canonical, variant)), original)
		require.Equal(t, fmt.Sprintf("line 3: name %q duplicates line 2", canonical), fmt.Sprint(err), "error")
	}
	towers := mustBuild(t, "name,address,public_key,tower\na,[::1]:1,KEY1,Pr\u00e9\nb,[::1]:2,KEY2,Pre\u0301", nil).Stations()
	require.Equal(t, towers[0].Tower, towers[1].Tower, "second tower")
}

func TestUnsafeNamesAreRefused(t *testing.T) {
	for name, expected := range map[string]string{
		"a\x1b[2J":                          "U+001B",
		"a\u200bb":                          "U+200B",
		"a\u202eb":                          "U+202E",
		"Pr\xe9":                            "not valid UTF-8",
		"@SUM(A1)":                          "formula",
		strings.Repeat("a", MaxNameBytes+1): "above the limit",
	} {
		_, _, err := Build(strings.NewReader(formatList(name)), nil)
		require.ErrorContains(t, err, expected)
	}
}

func TestJoinNamesIsReversible(t *testing.T) {
	require.Equal(t, "a b", JoinNames([]string{"a", "b"}, ' '), "plain names")
	for _, separator := range " ," {
		reader := csv.NewReader(strings.NewReader(JoinNames(printableNames, separator)))
		reader.Comma = separator
		names, err := reader.Read()
		require.NoError(t, err)
		require.Equal(t, printableNames, names, "names")
	}
}

func TestBuildReportsEachProblemOnce(t *testing.T) {
	_, _, err := Build(strings.NewReader(expandKeys(`name,address,public_key,tower,tower_rate,lat,lon,link_delay
a,[::1]:1,KEY1,north,1Mbit,1,2,
=b,nowhere,short,north,2Mbit,95,2,soon
a,[::1]:1,KEY1,,,1,,
c,too,many,cells,in,this,one,row,here
d "quoted",[::1]:4,KEY4
,,,north,"1,000,000bit"
,,KEY6
`)), nil)
	invalid, isInvalid := errors.AsType[*InvalidError](err)
	if !isInvalid {
		t.Fatalf("error is %v, expected an *InvalidError", err)
	}
	expected := []string{
		"3: address:", "3: public_key:", "3: link_delay:", "3: latitude 95", `3: name "=b"`, `3: tower "north" has`,
		"4: the location", `4: name "a" duplicates`, `4: address "[::1]:1" duplicates`, "4: public_key",
		"5: has 9 cells", "6: bare",
		"7: tower_rate", "7: address is empty", "7: public_key is empty", "7: name is empty",
		"8: address is empty", "8: name is empty",
	}
	if len(invalid.Problems) != len(expected) {
		t.Fatalf("expected %d problems, got:\n%v", len(expected), err)
	}
	for index, prefix := range expected {
		if !strings.HasPrefix(invalid.Problems[index], "line "+prefix) {
			t.Errorf("problem %d is %q, expected it to start with line %s", index, invalid.Problems[index], prefix)
		}
	}
}
