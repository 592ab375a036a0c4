package history_test

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/history/historytest"
)

type entryList []history.Entry

func (l *entryList) Append(entry *history.Entry) { *l = append(*l, *entry) }
func (l *entryList) getSink() history.Sink       { return l }

type discard struct{}

func (discard) Append(*history.Entry) {}

func newEntries() entryList {
	d := historytest.Decision{Request: 1, At: time.Second, Members: []int{0, 1, 2}}
	var list entryList
	historytest.AppendPart(&list, historytest.NewHeader(3), append(d.NewRun(2),
		d.NewResult(1, time.Minute, decision.StatusGo, ""),
		history.Entry{Kind: history.KindFault, Fault: &history.Fault{Kind: history.FaultKill, End: time.Second, Stations: []int{2}, Disk: history.DiskStale}},
		history.Entry{Kind: history.KindTraffic, Traffic: &history.Traffic{Datagrams: 5, Bytes: 300, Drops: map[string]uint64{"loss": 1, "queue": 2}}},
		history.Entry{Kind: history.KindHealth, Health: &history.Health{KernelDrops: 3, CPU: 0.5}},
	), time.Minute)
	return list
}

func writeFile(t testing.TB, name string, appendEntries func(history.Sink)) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), name)
	writer, err := history.Create(path)
	if err != nil {
		t.Fatal(err)
	}
	appendEntries(writer)
	if err := writer.Close(); err != nil {
		t.Fatal(err)
	}
	return path
}

func encodeEntries(t testing.TB, name string) (path string, content []byte) {
	t.Helper()
	path = writeFile(t, name, func(sink history.Sink) {
		for _, entry := range newEntries() {
			sink.Append(&entry)
		}
	})
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	return path, content
}

var fileNames = []string{"history.jsonl", "history.jsonl.gz", "history.jsonl.zst"}

func TestRoundTrip(t *testing.T) {
	for _, name := range fileNames {
		path, _ := encodeEntries(t, name)
		var actual entryList
		if err := history.ReadFile(path, actual.getSink); err != nil {
			t.Fatal(err)
		}
		if expected := newEntries(); !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: read %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestFileFormat(t *testing.T) {
	_, content := encodeEntries(t, fileNames[0])
	for _, expected := range []string{
		`{"k":"open","t":1000000000,"n":1,"open":{"members":[0,1,2],"vote":"yes","rounds":50,"deadline_ns":20000000000,"vote_time_ns":1000000000}}`,
		`"ev":"decided","st":"go","why":"threshold_reached","group":"uncertain","r":50,"b":0.02,"at":20000,"until":22000}`,
		`{"k":"end","entries":23,"t":60000000000}`,
	} {
		if !strings.Contains(string(content), expected+"\n") {
			t.Errorf("no line ends in %s:\n%s", expected, content)
		}
	}
}

func TestTruncatedFileNeverLooksComplete(t *testing.T) {
	for _, name := range fileNames {
		path, content := encodeEntries(t, name)
		for length := 0; length < len(content); length += 7 {
			if err := os.WriteFile(path, content[:length], 0o600); err != nil {
				t.Fatal(err)
			}
			var actual entryList
			err := history.ReadFile(path, actual.getSink)
			// A cut in the trailer of a compressed file is an error, since its checksum is lost.
			if err != nil && len(actual) > 0 && len(actual) < len(newEntries()) {
				t.Errorf("%s cut at %d: %v, expected a part with no end entry", name, length, err)
			}
			if err == nil && actual[len(actual)-1].Kind == history.KindEnd && len(actual) != len(newEntries()) {
				t.Errorf("%s cut at %d: the part ends after only %d entries", name, length, len(actual))
			}
		}
	}
}

func TestReadAcceptsEditedText(t *testing.T) {
	_, content := encodeEntries(t, fileNames[0])
	var actual entryList
	if err := history.Read(strings.NewReader("\uFEFF"+strings.ReplaceAll(string(content), "\n", "\r\n\r\n")), actual.getSink); err != nil {
		t.Fatal(err)
	}
	if !reflect.DeepEqual(actual, newEntries()) {
		t.Error("a byte-order mark, CRLF and empty lines changed the entries")
	}
}

func TestReadRejectsInvalidInput(t *testing.T) {
	_, content := encodeEntries(t, fileNames[0])
	text := string(content)
	lines := strings.SplitAfter(text, "\n")
	for expected, input := range map[string]string{
		"the history is empty":           "",
		"line 1: not a history entry":    "name: storm",
		"line 1: the first entry":        lines[1],
		"history version is 6":           strings.Replace(text, `"version":5`, `"version":6`, 1),
		"line 2: not a history entry":    lines[0] + "{\n" + lines[1],
		"unknown entry kind":             lines[0] + `{"k":"other"}`,
		"station index 3 is outside":     lines[0] + `{"k":"ready","s":3}`,
		"vote entry has no decision ID":  lines[0] + `{"k":"vote","vote":"yes"}`,
		`decision ID "x"`:                lines[0] + `{"k":"vote","id":"x"}`,
		"from the start of the run":      lines[0] + `{"k":"ready","t":9000000000000000000}`,
		"and its end entry says":         strings.Replace(text, lines[3], "", 1),
		"open entry follows the end":     text + lines[1],
		"header host_count 0 is outside": strings.Replace(text, `"host_count":1`, `"host_count":0`, 1),
	} {
		if err := history.Read(strings.NewReader(input), new(entryList).getSink); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected %q", err, expected)
		}
	}
}

func TestConcurrentAppendsToRealHistory(t *testing.T) {
	const writerCount, entriesPerWriter = 4, 500
	path := writeFile(t, fileNames[2], func(sink history.Sink) {
		header := historytest.NewHeader(writerCount)
		header.Mode = history.ModeReal
		sink.Append(&history.Entry{Kind: history.KindHeader, Header: header})
		var writers sync.WaitGroup
		for station := range writerCount {
			writers.Go(func() {
				for range entriesPerWriter {
					sink.Append(&history.Entry{Kind: history.KindReady, Station: station})
				}
			})
		}
		writers.Wait()
		sink.Append(&history.Entry{Kind: history.KindEnd})
	})
	var actual entryList
	if err := history.ReadFile(path, actual.getSink); err != nil || len(actual) != writerCount*entriesPerWriter+2 {
		t.Errorf("read %d entries with error %v", len(actual), err)
	}
}

func FuzzRead(f *testing.F) {
	_, content := encodeEntries(f, fileNames[0])
	f.Add(content)
	f.Fuzz(func(t *testing.T, input []byte) {
		var entries entryList
		_ = history.Read(bytes.NewReader(input), entries.getSink)
		stationCount := 0
		for _, entry := range entries {
			if err := entry.Validate(stationCount); err != nil {
				t.Fatalf("the sink got an invalid entry: %v", err)
			}
			if entry.Kind == history.KindHeader {
				stationCount = len(entry.Header.Stations)
			}
		}
	})
}

func BenchmarkStormFile(b *testing.B) {
	appendStorm := func(sink history.Sink) { historytest.AppendStorm(sink, 2000, 36_000) }
	b.Run("generate", func(b *testing.B) {
		for b.Loop() {
			appendStorm(discard{})
		}
	})
	for _, name := range fileNames {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				start := time.Now()
				path := writeFile(b, name, appendStorm)
				written := time.Now()
				if err := history.ReadFile(path, func() history.Sink { return discard{} }); err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(written.Sub(start).Seconds(), "write-s")
				b.ReportMetric(time.Since(written).Seconds(), "read-s")
				if info, err := os.Stat(path); err == nil {
					b.ReportMetric(float64(info.Size())/1e6, "MB")
				}
			}
		})
	}
}
