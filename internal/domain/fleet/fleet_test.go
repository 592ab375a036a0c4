package fleet

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// expandKeys replaces KEY1 to KEY9 with distinct public keys.
func expandKeys(list string) string {
	for digit := byte(1); digit <= 9; digit++ {
		list = strings.ReplaceAll(list, fmt.Sprint("KEY", digit), PublicKey{digit, 1}.String())
	}
	return list
}

var sampleList = expandKeys(`name,address,public_key,tower,tower_rate,x,y,link_class,link_rate,link_delay,relay_only
a,[::1]:1,KEY1,North Ridge,2.5Mbit,1.25,-2.125,radio,64kbit,0.5ms,no
b,[::1]:2,KEY2,North Ridge,,3,4,,,,
c,[::1]:3,KEY3,,,,,,,,yes
`)

func mustBuild(t testing.TB, list string, previous *Fleet) *Fleet {
	t.Helper()
	f, _, err := Build(strings.NewReader(expandKeys(list)), previous)
	if err != nil {
		t.Fatal(err)
	}
	return f
}

func formatFleet(t testing.TB, f *Fleet) string {
	t.Helper()
	var text strings.Builder
	if err := Write(&text, f); err != nil {
		t.Fatal(err)
	}
	return text.String()
}

func expectRoundTrip(t testing.TB, f *Fleet) *Fleet {
	t.Helper()
	parsed, err := Parse(strings.NewReader(formatFleet(t, f)))
	if err != nil || !reflect.DeepEqual(parsed, f) {
		t.Fatalf("round trip of\n%s\nreturned %+v, %v", formatFleet(t, f), parsed, err)
	}
	return parsed
}

func TestBuildAppliesDefaults(t *testing.T) {
	expected := expandKeys(`gonogo-fleet,version=2,stations=3,next_id=4,serial=1
id,name,address,public_key,tower,tower_rate,x,y,link_class,link_rate,link_delay,relay_only,metered,centre
1,a,[::1]:1,KEY1,North Ridge,2500kbit,1.25,-2.125,radio,64kbit,500µs,false,false,false
2,b,[::1]:2,KEY2,North Ridge,2500kbit,3,4,default,256kbit,45ms,false,false,false
3,c,[::1]:3,KEY3,,,,,wired,1Gbit,5ms,true,false,false
`)
	if actual := formatFleet(t, expectRoundTrip(t, mustBuild(t, sampleList, nil))); actual != expected {
		t.Errorf("fleet file is\n%s\nexpected\n%s", actual, expected)
	}
}

func TestBuildReadsSpreadsheetExports(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(sampleList, ",", "\t"))
	if err != nil {
		t.Fatal(err)
	}
	expected := mustBuild(t, sampleList, nil)
	for name, list := range map[string]string{
		"UTF-16 with tabs": utf16,
		"BOM and CRLF":     "\ufeff" + strings.ReplaceAll(sampleList, "\n", "\r\n"),
		"decimal commas":   "sep=;\n" + strings.NewReplacer(",", ";", ".", ",").Replace(sampleList),
		"title":            "The \"2027\" list,,\n\nName,draft\n" + strings.ReplaceAll(sampleList, "\n", "\n,,\n\n"),
		"spaces":           strings.ReplaceAll(sampleList, ",", " , "),
		"headings":         strings.NewReplacer("name", "Station Name", "link_delay", "LINK DELAY (ms)", "0.5ms", "0.5").Replace(sampleList),
		"extra column":     "notes," + strings.ReplaceAll(strings.TrimSpace(sampleList), "\n", "\n\"caf\xe9,\nnew\","),
	} {
		if f, _, err := Build(strings.NewReader(list), nil); err != nil || !reflect.DeepEqual(f, expected) {
			t.Errorf("%s: %+v, %v", name, f, err)
		}
	}
}

func TestBuildErrorsNameLineAndCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"public_key", "key", "line 1: the header has no public_key column"},
		{"link_class", "Station", `line 1: columns "name" and "Station"`},
		{",y,", ",latitude,", "line 1: a location needs"},
		{"\nb,", "\na,", `line 3: name "a" duplicates line 2`},
		{"\nb,", "\n=b,", `line 3: name "=b" starts with`},
		{"\nb,", "\n,", "line 3: name is empty"},
		{"[::1]:2", "[::1]:1", `line 3: address "[::1]:1" duplicates line 2`},
		{"[::1]:2", "localhost:2", "line 3: address:"},
		{"[::1]:2", "0.0.0.0:2", "line 3: address"},
		{"KEY2", "KEY1", `line 3: public_key "KEY1" duplicates line 2`},
		{"KEY2", "abc", "line 3: public_key: has 3 characters"},
		{"Ridge,,", "Ridge,1Mbit,", "line 3: tower \"North Ridge\" has tower_rate 1Mbit, but line 2"},
		{"radio", "=1+1", "line 2: link_class"},
		{"radio", "caf\xe9", "not valid UTF-8"},
		{"64kbit", "64", "line 2: link_rate: invalid bit rate"},
		{"64kbit", `"1,024kbit"`, `line 2: link_rate "1,024kbit" is ambiguous`},
		{",3,4", `,"3,000.5",4`, "line 3: x \"3,000.5\" must be a decimal number"},
		{",3,4", ",3,", "line 3: the location has only one"},
		{",3,4", ",NaN,4", "line 3: x:"},
		{"0.5ms", "-1s", "line 2: link_delay -1s is outside"},
		{"radio", `3" mast`, "line 2: bare"},
		{"1.25", "1,25", "line 2: has 12 cells"},
		{",no", ",yes", "line 2: tower is"},
		{",yes", ",maybe", "line 4: relay_only:"},
		{"name", "\x00", "binary"},
	} {
		_, _, err := Build(strings.NewReader(strings.Replace(sampleList, expandKeys(test.old), expandKeys(test.replacement), 1)), nil)
		require.ErrorContains(t, err, expandKeys(test.expected))
	}
}

func TestBuildProjectsAcrossAntimeridian(t *testing.T) {
	const list = "Lat;Lon;Name;Address;Public key\n60;179,500;a;[::1]:1;KEY1\n60;-179,5;b;[::1]:2;KEY2\n60,1;179,5;c;[::1]:3;KEY3"
	stations := mustBuild(t, list, nil).Stations()
	east, north := stations[1].Location.X-stations[0].Location.X, stations[2].Location.Y-stations[0].Location.Y
	if math.Abs(east-55.6) > 0.1 || math.Abs(north-11.1) > 0.1 {
		t.Errorf("distances are %v km east and %v km north", east, north)
	}
	_, _, err := Build(strings.NewReader(expandKeys(strings.Replace(list, "60,1", "91", 1))), nil)
	require.ErrorContains(t, err, "line 4: latitude 91")
}

func TestRebuildKeepsIDsAndGivesNoneToAnotherStation(t *testing.T) {
	f := mustBuild(t, sampleList, nil)
	for _, step := range []struct{ rows, expected string }{
		{"b,[::1]:2,KEY2\na,[::1]:1,KEY9", "1=a 2=b "},
		{"c,[::1]:3,KEY3\nrenamed,[::1]:2,KEY2\na,[::1]:1,KEY9", "1=a 2=renamed 3=c "},
		{"d,[::1]:4,KEY9\na,[::1]:1,KEY1", "1=d 4=a "},
		{"a,[::1]:4,KEY9\nd,[::1]:1,KEY1", "1=a 4=d "},
		{"d,[::1]:4,KEY9\ne,[::1]:1,KEY1\na,[::1]:2,KEY7", "1=d 4=e 5=a "},
		{"a,[::1]:4,KEY9\ne,[::1]:1,KEY8", "1=a 4=e "},
		{"c,[::1]:4,KEY6\ne,[::1]:1,KEY2", "2=e 6=c "},
	} {
		f = expectRoundTrip(t, mustBuild(t, "name,address,public_key\n"+step.rows, f))
		actual := ""
		for _, station := range f.Stations() {
			actual += fmt.Sprintf("%d=%s ", station.ID, station.Name)
		}
		if actual != step.expected {
			t.Fatalf("IDs are %q, expected %q", actual, step.expected)
		}
	}
}

func TestParseRejectsDamagedFiles(t *testing.T) {
	text := formatFleet(t, mustBuild(t, sampleList, nil))
	for length := range len(text) - 1 {
		if _, err := Parse(strings.NewReader(text[:length])); err == nil {
			t.Errorf("accepted the first %d of %d bytes", length, len(text))
		}
	}
	for _, test := range []struct{ old, replacement, expected string }{
		{text, sampleList, "gonogo fleet build"},
		{"version=2", "version=4", "line 1: unknown version 4"},
		{"2,stations=3,next_id=4,serial=1", "3,stations=3,next_id=4", "line 1: expected serial=N"},
		{"serial=1", "serial=1,serial=2", "line 1: expected serial=N once"},
		{"serial=1", "serial=1,removed=4:00", `line 1: removed="4:00"`},
		{"stations=3", "stations=2", "line 5: more than the 2 stations"},
		{"stations=3", "stations=999999999", "line 1: expected stations=N"},
		{"next_id=4", "next_id=3", `line 5: id "3"`},
		{"\n2,", "\n1,", `line 4: id "1" duplicates line 3`},
		{"\n2,", "\n0,", "line 4: id 0"},
		{"x,y", "x,z", "line 2: the header has no y column"},
		{"x,y", "x,x", "line 2: the header has two x columns"},
	} {
		_, err := Parse(strings.NewReader(strings.Replace(text, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func TestParseBitRate(t *testing.T) {
	for text, expected := range map[string]BitRate{
		"256kbit": 256_000, "4Mbit": 4e6, "1Gbit": 1e9, "1.5 MBIT/s": 1.5e6, "9600bps": 9600, "2Mbps": 2e6,
		"": 0, "256": 0, "kbit": 0, "0bit": 0, "-1kbit": 0, "4MB": 0, "4MBps": 0, "NaNbit": 0, "99999999Gbit": 0,
	} {
		rate, err := ParseBitRate(text)
		if rate != expected || (err == nil) != (expected != 0) {
			t.Errorf("ParseBitRate(%q) = %d, %v, expected %d", text, rate, err, expected)
		}
		if err := rate.UnmarshalText([]byte(expected.String())); err != nil || rate != expected {
			t.Errorf("round trip of %d returned %d, %v", expected, rate, err)
		}
	}
}

func TestPrivateKeyFile(t *testing.T) {
	path, key := filepath.Join(t.TempDir(), "key"), PrivateKey{1, 2, 3, 31: 255}
	if err := WritePrivateKey(path, key); err != nil {
		t.Fatal(err)
	}
	if err := WritePrivateKey(path, PrivateKey{}); !errors.Is(err, fs.ErrExist) {
		t.Errorf("overwriting returned %v", err)
	}
	if loaded, err := LoadPrivateKey(path); err != nil || loaded != key {
		t.Errorf("loaded another key, or failed: %v", err)
	}
	if err := errors.Join(os.Chmod(path, 0o640), os.WriteFile(path+".pub", []byte(key.DerivePublicKey().String()), 0o600)); err != nil {
		t.Fatal(err)
	}
	_, err := LoadPrivateKey(path)
	require.ErrorContains(t, err, "mode 0640")
	_, err = LoadPrivateKey(path + ".pub")
	require.ErrorContains(t, err, "not an X25519 key")
}

func TestPrivateKeyIsRedacted(t *testing.T) {
	config := struct{ Key PrivateKey }{PrivateKey{0xab}}
	var output bytes.Buffer
	fmt.Fprintf(&output, "%v %+v %#v %x %d", config, config, config, config.Key, &config.Key)
	slog.New(slog.NewTextHandler(&output, nil)).Info("", "key", config.Key)
	if err := json.NewEncoder(&output).Encode(config); err != nil || strings.Count(output.String(), redactedKey) != 7 {
		t.Errorf("output is %s, %v", &output, err)
	}
}

func FuzzParse(f *testing.F) {
	f.Add(formatFleet(f, mustBuild(f, sampleList, nil)))
	f.Fuzz(func(t *testing.T, text string) {
		if parsed, err := Parse(strings.NewReader(text)); err == nil {
			expectRoundTrip(t, parsed)
		}
	})
}

func FuzzBuild(f *testing.F) {
	f.Add(sampleList)
	f.Add(strings.NewReplacer("x,y", "lon;lat", ",", ";", ".", ",").Replace(sampleList))
	f.Fuzz(func(t *testing.T, list string) {
		if built, _, err := Build(strings.NewReader(list), nil); err == nil {
			expectRoundTrip(t, built)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	for _, count := range []int{2000, 20_000} {
		var list strings.Builder
		list.WriteString("name,address,public_key,tower,x,y\n")
		for index := 1; index <= count; index++ {
			fmt.Fprintf(&list, "s%d,127.0.0.1:%d,09%060x00,t%d,%v,%v\n", index, index, index, index/40, math.Sin(float64(index)), math.Cos(float64(index)))
		}
		text := formatFleet(b, mustBuild(b, list.String(), nil))
		b.Run(fmt.Sprint(count), func(b *testing.B) {
			for b.Loop() {
				if _, err := Parse(strings.NewReader(text)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestBuildFromAFleetFileIgnoresNoColumn(t *testing.T) {
	_, ignoredColumns, err := Build(strings.NewReader(formatFleet(t, mustBuild(t, sampleList, nil))), nil)
	if err != nil || len(ignoredColumns) > 0 {
		t.Errorf("Build returned the error %v and the ignored columns %q, expected neither", err, ignoredColumns)
	}
}
