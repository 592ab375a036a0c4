package fleet

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const backupList = `name,address,public_key,tower,tower_rate,Backup address,Backup tower,backup_tower_rate,Backup link rate (kbit),Backup link delay (ms),relay_only
a,[::1]:1,KEY1,north,2Mbit,[::1]:11,carrier,3Mbit,500,30,
b,[::1]:2,KEY2,south,,,north,,,,
c,[::1]:3,KEY3,south,,,,,,,
d,[::1]:4,KEY4,,,,,,,,yes
`

func TestBuildReadsBackupColumns(t *testing.T) {
	f := expectRoundTrip(t, mustBuild(t, backupList, nil))
	require.Contains(t, formatFleet(t, f), "version=3")
	require.NotContains(t, formatFleet(t, mustBuild(t, sampleList, nil)), "backup")
	for index, expected := range []Uplink{
		{Address: netip.MustParseAddrPort("[::1]:11"), Tower: Tower{"carrier", 3 * Mbit}, Link: Link{Class: "default", Rate: 500 * Kbit, Delay: 30 * time.Millisecond}},
		{Tower: Tower{"north", 2 * Mbit}, Link: defaultRadioLink},
		{},
		{},
	} {
		require.Equal(t, expected, f.Stations()[index].GetUplink(Backup))
		require.Equal(t, index < 2, f.Stations()[index].HasBackup())
	}
	for _, test := range []struct{ old, replacement, expected string }{
		{"[::1]:11", "[::1]:3", `line 4: address "[::1]:3" duplicates line 2`},
		{"[::1]:11", "[::1]:1", `line 2: backup_address "[::1]:1" duplicates line 2`},
		{"[::1]:11", "[::]:11", `line 2: backup_address "[::]:11" must be a unicast`},
		{",north,,", ",north,1Mbit,", `line 3: tower "north" has backup_tower_rate 1Mbit, but line 2 gives it 2Mbit`},
		{"carrier", "", "line 2: backup_tower_rate is 3Mbit, but backup_tower is empty"},
		{"carrier", "=carrier", `line 2: backup_tower "=carrier"`},
		{"500,30", "500,90000", "line 2: backup_link_delay 1m30s is outside the range"},
		{",,,,yes", "north,,,,yes", "line 5: a backup column is set, but a relay_only station"},
	} {
		_, _, err := Build(strings.NewReader(expandKeys(strings.Replace(backupList, test.old, test.replacement, 1))), nil)
		require.ErrorContains(t, err, test.expected)
	}
}
