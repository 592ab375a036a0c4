package store

import (
	"errors"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// otherStation is a member of the first format 1 record, and of each record from writePairRecord.
const otherStation = 10

func setNames(t *testing.T, store *Store, names map[fleet.StationID]string) {
	t.Helper()
	var stations []fleet.Station
	for id, name := range names {
		key := fleet.PrivateKey{1: byte(id)}
		stations = append(stations, fleet.Station{
			ID: id, Name: name, PublicKey: key.DerivePublicKey(), Address: netip.AddrPortFrom(netip.MustParseAddr("127.0.0.1"), 7400+uint16(id)),
		})
	}
	declared, err := fleet.New(stations)
	require.NoError(t, err)
	store.SetFleet(declared)
	store.SaveNames()
}

func writePairRecord(t *testing.T, store *Store, index int) {
	t.Helper()
	record := makeRecord(index, true)
	record.Spec.Members = []fleet.StationID{testStation, otherStation}
	writeRecords(t, store, record)
}

func requireNames(t *testing.T, store *Store, expectedByIndex map[int]string) {
	t.Helper()
	for index, expected := range expectedByIndex {
		getName := store.GetStationNames(makeID(index))
		require.Equal(t, expected, getName(testStation)+" "+getName(otherStation), "member names")
		require.Zero(t, getName(999), "name of an unknown station")
	}
}

func TestHistoryKeepsNamesOfItsTime(t *testing.T) {
	const migratedIndex, unstoredIndex = 0, 500
	options := makeOptions(vfs.NewMem())
	installFormat1(t, &options)
	store, _ := openManualStore(t, options)
	setNames(t, store, map[fleet.StationID]string{testStation: "quartz", otherStation: "basalt"})
	writePairRecord(t, store, 300)
	require.NoError(t, store.maintainArchive(1))
	// The IDs decrease, as under a wrong clock.
	setNames(t, store, map[fleet.StationID]string{testStation: "quartz", otherStation: "gneiss"})
	writePairRecord(t, store, 200)
	setNames(t, store, map[fleet.StationID]string{testStation: "basalt", otherStation: "slate"})
	writePairRecord(t, store, 100)
	setNames(t, store, map[fleet.StationID]string{testStation: "basalt", 11: "slate"})

	expected := map[int]string{migratedIndex: "quartz basalt", 300: "quartz basalt", 200: "quartz gneiss", 100: "basalt slate", unstoredIndex: "basalt slate"}
	for range 2 {
		requireNames(t, store, expected)
		for _, index := range []int{migratedIndex, 200, 300} {
			writePairRecord(t, store, index)
		}
		require.NoError(t, store.Close())
		store, _ = openManualStore(t, options)
		requireNames(t, store, expected)
		require.NoError(t, store.maintainArchive(1))
	}
	for name, expectedIDs := range map[string][]fleet.StationID{"gneiss": {otherStation}, "slate": {otherStation, 11}, "marble": nil} {
		require.Equal(t, expectedIDs, store.FindStationIDs(name), "stations named "+name)
	}
	require.NoError(t, store.Close())
}

func TestNamesAreSavedOnceTheDiskWorks(t *testing.T) {
	var isFull atomic.Bool
	options := makeOptions(injectFullDisk(vfs.NewMem(), &isFull))
	store, _ := openStore(t, options)
	isFull.Store(true)
	setNames(t, store, map[fleet.StationID]string{testStation: "quartz", otherStation: "basalt"})
	require.ErrorIs(t, store.GetFailure(), syscall.ENOSPC, "GetFailure")
	isFull.Store(false)
	testutil.WaitUntil(t, "the failure clears", func() bool { return store.GetFailure() == nil })
	require.NoError(t, store.Close())
	store, _ = openStore(t, options)
	requireNames(t, store, map[int]string{0: "quartz basalt"})
	require.NoError(t, store.Close())

	modifyFile(t, options.FS, options.getPath(namesName), func(content []byte) []byte { content[len(content)-1]++; return content })
	if _, _, err := Open(options); err == nil || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "NAMES is damaged") {
		t.Fatalf("Open returned %v, expected an error about NAMES alone", err)
	}
}
