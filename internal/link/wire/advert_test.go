package wire

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func makeLargestAdvert() Advert {
	class := ClassDelay{Mean: time.Second / 8, Deviation: time.Second / 16, Sync: time.Second / 32, SampleCount: 255}
	anomaly := Anomaly{Station: fleet.MaxNodeID, IsCellWide: true, IsUnreachable: true, Delay: time.Second / 2, Sync: time.Second / 4, LostCapacity: 0.5, Loss: 0.25, Fade: time.Second / 8}
	anomalies := slices.Repeat([]Anomaly{anomaly}, MaxAnomalies)
	anomalies[0], anomalies[1] = Anomaly{Station: fleet.MaxStationID, IsReplaced: true}, Anomaly{Station: 1, IsSummary: true, Delay: time.Second}
	anomalies[2], anomalies[3] = Anomaly{Station: 2, IsPath: true, Delay: time.Second, RemoteDelay: time.Second / 4}, Anomaly{IsPath: true, Delay: time.Second / 2}
	anomalies[4] = Anomaly{Station: 2, IsQuiet: true}
	return Advert{
		Sync: time.Second / 64, IsMeasured: true, IsQueueing: true, Loss: 0.25, Fade: time.Second / 2, MessageShare: 0.5,
		PeerCount: 30, Sharing: 64, Period: time.Second / 4, IntervalScale: 0.25, Slowdown: 2, Classes: slices.Repeat([]ClassDelay{class}, MaxClasses), Anomalies: anomalies,
		IsDroppingControl: true, ReportsLiveness: true, IsIdle: true, WasHostBusy: true, HasResigned: true, Impairment: 0.75, ReservedShare: 0.5,
		LostRelays: slices.Repeat([]fleet.StationID{fleet.MaxStationID}, MaxLostRelays), SaturatedRelays: slices.Repeat([]fleet.StationID{fleet.MaxNodeID}, MaxSaturatedRelays),
		OmittedPaths: OmittedPaths{Towers: TowerFilter{0: 1, 15: 2}, Delay: time.Second, RemoteDelay: time.Second / 4},
		DownLinks:    slices.Repeat([]DownLink{{Station: fleet.MaxStationID, Uplink: fleet.Backup}, {Station: fleet.MaxStationID, IsTowerWide: true}}, MaxDownLinks/2),
	}
}

func TestAdvertOfAMemberCarriesDetachedStations(t *testing.T) {
	requireAdvertRoundTrip(t, Advert{DetachedStations: slices.Repeat([]fleet.StationID{fleet.MaxStationID}, MaxDetachedStations), LostRelays: []fleet.StationID{1}})
}

func requireAdvertRoundTrip(t *testing.T, advert Advert) {
	t.Helper()
	var decoded Advert
	encoded := advert.Append(nil)
	require.NoError(t, decoded.Decode(encoded))
	require.Equal(t, advert, decoded, "the decoded advert")
	if len(encoded) > MaxAdvertBytes+len(advert.Extensions.Append(nil)) {
		t.Fatalf("the advert has %d bytes, expected at most %d", len(encoded), MaxAdvertBytes)
	}
}

func TestAdvertRoundTripsAndRejectsAPartialOrExtraEntry(t *testing.T) {
	advert := makeLargestAdvert()
	requireAdvertRoundTrip(t, advert)
	requireAdvertRoundTrip(t, Advert{Sync: time.Second / 64})
	extensions := codec.Fields("").With(9, []byte{1})
	requireAdvertRoundTrip(t, Advert{HasDiskFault: true, Extensions: extensions})
	requireAdvertRoundTrip(t, Advert{Classes: advert.Classes, Anomalies: advert.Anomalies[:5], Extensions: extensions})
	encoded := advert.Append(nil)
	for _, invalid := range [][]byte{nil, encoded[:5], encoded[:20], encoded[:len(encoded)-1], append(encoded, 0, 0, 0, 0)} {
		if advert.Decode(invalid) == nil {
			t.Errorf("%x was accepted", invalid)
		}
	}
}

func FuzzAdvertDecode(f *testing.F) {
	advert := makeLargestAdvert()
	f.Add(advert.Append(nil))
	advert.Classes, advert.Anomalies = advert.Classes[:1], []Anomaly{{Station: 3, IsReplaced: true}}
	f.Add(advert.Append(nil))
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var advert Advert
		if advert.Decode(encoded) == nil {
			requireAdvertRoundTrip(t, advert)
		}
	})
}

func TestScalarIsAccurateInItsRangeAndSaturatesOutside(t *testing.T) {
	for value := 0.0006; value < 30; value *= 1.003 {
		require.InDelta(t, value, expandScalar(compressScalar(value)), 0.022*value, "the scalar")
	}
	for code := range 256 {
		require.Equal(t, byte(code), compressDuration(expandDuration(byte(code))), "the code of an expanded duration")
	}
	codes := []byte{compressScalar(math.NaN()), compressScalar(-1), compressScalar(1e-9), compressScalar(math.Inf(1)), compressShare(-1), compressShare(9)}
	require.Equal(t, []byte{0, 0, 0, 255, 0, 255}, codes, "the codes of values out of range")
}
