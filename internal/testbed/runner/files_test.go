package runner

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func writeTestFile(t *testing.T, path, content string) {
	t.Helper()
	if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(content), 0o600)); err != nil {
		t.Fatal(err)
	}
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestDirectoryKeepsDataOnlyForTheSameRun(t *testing.T) {
	path := t.TempDir()
	dataPath := filepath.Join(path, stationsName, "s0000", dataName)
	for _, step := range []struct {
		runID  string
		isKept bool
	}{{"first", false}, {"first", true}, {"other", false}} {
		directory, err := openRunDirectory(path, step.runID, false)
		if err != nil {
			t.Fatal(err)
		}
		if isPresent(dataPath) != step.isKept {
			t.Errorf("run %q: data kept is %t, expected %t", step.runID, !step.isKept, step.isKept)
		}
		writeTestFile(t, dataPath, "records")
		if _, err := openRunDirectory(path, "concurrent", false); err == nil || !isPresent(dataPath) {
			t.Errorf("a second run took the directory; error is %v", err)
		}
		directory.close()
	}
}

func TestDirectoryWithSomebodyElsesFilesIsRefused(t *testing.T) {
	for _, name := range []string{fleetFileName, filepath.Join(stationsName, "list.csv")} {
		path := t.TempDir()
		writeTestFile(t, filepath.Join(path, name), "precious")
		if _, err := openRunDirectory(path, "run", false); err == nil || !isPresent(filepath.Join(path, name)) {
			t.Errorf("%s: error is %v", name, err)
		}
	}
}

func TestOnlyAbandonedTemporaryDirectoriesAreRemoved(t *testing.T) {
	parent := t.TempDir()
	t.Setenv("TMPDIR", parent)
	inUse, err := openRunDirectory("", "", false)
	if err != nil {
		t.Fatal(err)
	}
	defer inUse.close()
	abandoned, named := filepath.Join(parent, "gonogo-run-1"), filepath.Join(parent, "gonogo-run-mine")
	writeTestFile(t, filepath.Join(abandoned, markerName), temporaryRunID)
	writeTestFile(t, filepath.Join(named, markerName), "0123")
	removeAbandonedDirectories(parent)
	if isPresent(abandoned) || !isPresent(named) || !isPresent(inUse.path) {
		t.Errorf("present: abandoned %t, named %t, in use %t", isPresent(abandoned), isPresent(named), isPresent(inUse.path))
	}
}

func TestFaultTableReachesTheStationsClockAndDisk(t *testing.T) {
	path := filepath.Join(t.TempDir(), faultTableName)
	writer, err := createFaultTable(path, 3)
	if err != nil {
		t.Fatal(err)
	}
	defer writer.close()
	reader, err := openFaultTable(path, 2)
	if err != nil {
		t.Fatal(err)
	}
	defer reader.close()
	faults, station, neighbor := &writer.slots[1], &reader.slots[1], &reader.slots[0]
	faults.clockOffset.Store(int64(time.Hour))
	faults.diskFullCount.Store(1)
	faults.diskStallCount.Store(1)
	if offset := station.readClock().Wall.Sub(neighbor.readClock().Wall); offset.Round(time.Minute) != time.Hour {
		t.Errorf("clock offset is %v, expected 1h", offset)
	}
	write := errorfs.Op{Kind: errorfs.OpFileWriteAt}
	if !errors.Is(station.injectDiskFault(write), syscall.ENOSPC) || neighbor.injectDiskFault(write) != nil {
		t.Error("expected ENOSPC at the station, and no error at its neighbor")
	}
	time.AfterFunc(50*time.Millisecond, func() { faults.diskStallCount.Store(0) })
	if err := station.injectDiskFault(errorfs.Op{Kind: errorfs.OpFileSyncData}); err != nil || station.diskStallCount.Load() != 0 {
		t.Errorf("a sync returned %v during the stall", err)
	}
	if _, err := openFaultTable(path, 4); err == nil {
		t.Error("a station outside the table was accepted")
	}
}

func TestResolveHosts(t *testing.T) {
	path := filepath.Join(t.TempDir(), "hosts.txt")
	writeTestFile(t, path, "\ufeff# rack 1\r\n127.0.0.1\r\n\r\n127.0.0.2:9 # spare\r\n")
	for list, expected := range map[string]string{
		"127.0.0.1, 127.0.0.2:9,":  "[127.0.0.1:7490 127.0.0.2:9]",
		"@" + path:                 "[127.0.0.1:7490 127.0.0.2:9]",
		" ":                        "has 0 hosts",
		"127.0.0.1,127.0.0.1:7490": "hosts 0 and 1 are both",
		"127.0.0.1:70000":          `port "70000"`,
	} {
		if actual := fmt.Sprint(ResolveHosts(t.Context(), list, DefaultHostPort)); !strings.Contains(actual, expected) {
			t.Errorf("%q gave %q, expected %q", list, actual, expected)
		}
	}
}

func TestParseStartTime(t *testing.T) {
	now := time.Unix(1_900_000_000, 0)
	for _, text := range []string{"1900000060", "1900000060.000", "2030-03-17T18:47:40+01:00"} {
		if startAt, err := ParseStartTime(text, now); err != nil || startAt.Sub(now) != time.Minute {
			t.Errorf("%q gave %v, %v", text, startAt, err)
		}
	}
	for _, text := range []string{"1900000060000", "60", "NaN", "12:00"} {
		if _, err := ParseStartTime(text, now); err == nil {
			t.Errorf("%q was accepted", text)
		}
	}
}

func TestFindHistoryPartSkipsExistingParts(t *testing.T) {
	directory := t.TempDir()
	var written []string
	for _, expected := range []string{"host.jsonl.zst", "host.2.jsonl.zst", "host.3.jsonl.zst"} {
		path, earlier := FindHistoryPart(filepath.Join(directory, "host.jsonl.zst"))
		if path != filepath.Join(directory, expected) || !slices.Equal(earlier, written) {
			t.Fatalf("got %s after %v, expected %s", path, earlier, expected)
		}
		writeTestFile(t, path, "")
		written = append(written, path)
	}
}
