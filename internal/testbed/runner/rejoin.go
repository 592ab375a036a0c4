package runner

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
)

// FindHistoryPart returns the first of path, path with ".2" before its extensions, ".3" and so on
// that does not exist, and the earlier ones that do. A host that rejoins a run writes there.
func FindHistoryPart(path string) (freePath string, earlierParts []string) {
	directory, name := filepath.Split(path)
	stem, _, _ := strings.Cut(name, ".")
	for freePath = path; ; freePath = fmt.Sprintf("%s%s.%d%s", directory, stem, len(earlierParts)+1, name[len(stem):]) {
		if info, err := os.Stat(freePath); err != nil || !info.Mode().IsRegular() {
			return freePath, earlierParts
		}
		earlierParts = append(earlierParts, freePath)
	}
}

// sinkFunc adapts a function to history.Sink.
type sinkFunc func(*history.Entry)

func (f sinkFunc) Append(entry *history.Entry) { f(entry) }

// earlierState is what a host that rejoins a run finds of its time before the crash.
type earlierState struct {
	// isOpenRecorded holds the request numbers of the opening calls in the earlier parts.
	isOpenRecorded map[int]bool
	// diskEntries is indexed by station.
	diskEntries [][]history.Entry
}

// recoverEarlierState must run before the stations start, since they change their disks.
func (r *run) recoverEarlierState(ctx context.Context, earlierParts []string) (earlierState, error) {
	earlier := earlierState{isOpenRecorded: r.loadEarlierParts(earlierParts), diskEntries: make([][]history.Entry, len(r.controllers))}
	if r.config.Hosts == nil || !r.directory.isReused {
		return earlier, nil
	}
	// The disks show what the lost end of the history does not, and whether the crash lost a saved outcome.
	return earlier, r.forEachStation(ctx, func(_ context.Context, s *Station) error {
		if !s.hasDisk() {
			return nil
		}
		entries, err := r.controllers[s.Index].readDisk()
		if err != nil {
			return fmt.Errorf("read the disk of station %s: %w", s.Name, err)
		}
		readAt := time.Since(r.config.Hosts.StartAt)
		for index := range entries {
			entries[index].Station, entries[index].Time = s.Index, readAt
		}
		earlier.diskEntries[s.Index] = entries
		return nil
	})
}

// writeEarlierState follows the header.
func (r *run) writeEarlierState(earlier earlierState) {
	for _, entry := range slices.Concat(earlier.diskEntries...) {
		r.entries <- entry
	}
	for index := range r.world.Decisions {
		script := &r.world.Decisions[index]
		if r.controllers[script.Initiator] != nil && script.At < r.joinedAt && !earlier.isOpenRecorded[script.GetRequestNumber()] {
			entry := r.world.BuildOpenEntry(script)
			entry.Kind, entry.Time = history.KindLostOpen, r.joinedAt
			r.entries <- entry
		}
	}
}

// recordOnlyDisks writes a whole part.
func (r *run) recordOnlyDisks(ctx context.Context, options *Options) error {
	r.setCommonStart()
	earlier, err := r.recoverEarlierState(ctx, options.EarlierParts)
	if err != nil {
		return err
	}
	r.writeHeader(true)
	r.writeEarlierState(earlier)
	r.entries <- history.Entry{Kind: history.KindEnd, Time: r.getElapsed()}
	return nil
}

// loadEarlierParts restores what the controllers knew, so that they notice a decision that a disk lost.
func (r *run) loadEarlierParts(paths []string) (isOpenRecorded map[int]bool) {
	isSameRun, isOpenRecorded := false, map[int]bool{}
	sink := sinkFunc(func(entry *history.Entry) {
		switch {
		case entry.Kind == history.KindHeader:
			isSameRun = r.config.Hosts != nil && entry.Header.Start.Equal(r.config.Hosts.StartAt)
		case !isSameRun || entry.Request < 1 || entry.Request > len(r.world.Decisions):
		case entry.Kind == history.KindOpen:
			isOpenRecorded[entry.Request] = true
		case entry.Decision != (decision.ID{}):
			r.addDecision(entry.Decision, &r.world.Decisions[entry.Request-1], entry.View.ExecuteNotAfter)
		}
	})
	for _, path := range paths {
		if err := history.ReadFile(path, func() history.Sink { return sink }); err != nil {
			// The checker reports the damage. The stations must come back regardless.
			r.logf("warning: %v", err)
		}
	}
	return isOpenRecorded
}
