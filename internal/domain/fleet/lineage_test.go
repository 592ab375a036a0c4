package fleet

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// expandRows makes a row of each word such as "a1", which is the name a with KEY1.
func expandRows(rows string) string {
	list := "name,address,public_key\n"
	for _, word := range strings.Fields(rows) {
		list += fmt.Sprintf("%c,[::1]:%[2]c,KEY%[2]c\n", word[0], word[1])
	}
	return list
}

func TestBuildFromTheEarlierListUndoesAnyEdit(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawList := func() string {
		var rows string
		names, keys := random.Perm(9), random.Perm(9)
		for index := range 1 + random.IntN(6) {
			rows += fmt.Sprintf("%c%d ", 'a'+names[index], 1+keys[index])
		}
		return expandRows(rows)
	}
	var current *Fleet
	for range 200 {
		list := drawList()
		current = mustBuild(t, list, current)
		mistaken := expectRoundTrip(t, mustBuild(t, drawList(), current))
		restored := mustBuild(t, list, mistaken)
		require.Equal(t, current.Stations(), restored.Stations())
		require.Equal(t, current.Stations(), mustBuild(t, formatFleet(t, current), mistaken).Stations(), "a backup as the station list")
		require.NoError(t, current.CheckSuccessor(mistaken))
		require.NoError(t, current.CheckSuccessor(restored))
		require.NoError(t, mistaken.CheckSuccessor(restored))
		require.Equal(t, restored, mustBuild(t, list, restored), "a build that changes nothing")
		current = restored
	}
}

func TestCheckSuccessor(t *testing.T) {
	// buildInOrder builds each comma-separated list over the one before.
	buildInOrder := func(lists string, hasSerial bool) (f *Fleet) {
		for rows := range strings.SplitSeq(lists, ",") {
			if f = mustBuild(t, expandRows(rows), f); !hasSerial {
				f.lineage = lineage{nextID: f.nextID}
			}
		}
		return f
	}
	for name, test := range map[string]struct {
		current, next string
		hasSerial     bool
		expected      string
	}{
		"before a removal":           {"a1 b2,a1", "a1 b2", true, "serial number 1 is below 2"},
		"before a new key":           {"a1 b2,a1 b3", "a1 b2", true, "serial number 1 is below 2"},
		"built over a backup":        {"a1 b2,a1", "a1 b2,a1 b2 c3", true, `removed station "b"`},
		"built over an earlier key":  {"a1 b2,a1 b3", "a1 b2,a1 b2 c4", true, `another key for station "b"`},
		"two additions with one ID":  {"a1,a1 b2", "a1,a1 c3", true, `another key for station "c"`},
		"built twice over a backup":  {"a1,a1 b2", "a1,a3,a4", true, "next_id 2 is below 3"},
		"built to a new path":        {"a1 b2 c3", "a1 d4 b2 c3", true, `ID of station "b" from 2 to 3`},
		"restored":                   {"a1 b2,a1", "a1 b2,a1,a1 b2", true, ""},
		"key moved in two builds":    {"a1 b2", "a1 b2,a3 b2,a3 b1", true, ""},
		"version 2, before removal":  {"a1 b2,a1", "a1 b2", false, `removed station "b"`},
		"version 2, before addition": {"a1,a1 b2,a1", "a1", false, "next_id 2 is below 3"},
		"version 2, later":           {"a1 b2", "a1 b2,a1,a4 b2 c3", false, ""},
	} {
		err := buildInOrder(test.current, test.hasSerial).CheckSuccessor(buildInOrder(test.next, test.hasSerial))
		if test.expected == "" {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, test.expected, name)
		}
	}
}
