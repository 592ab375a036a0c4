package runner

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelham-grid/gonogo/internal/decision"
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

// loadEarlierParts restores what the controllers knew, so that they notice a decision that a disk lost.
func (r *run) loadEarlierParts(paths []string) {
	isSameRun := false
	sink := sinkFunc(func(entry *history.Entry) {
		if entry.Kind == history.KindHeader {
			isSameRun = r.config.Hosts != nil && entry.Header.Start.Equal(r.config.Hosts.StartAt)
		} else if isSameRun && entry.Decision != (decision.ID{}) && entry.Request >= 1 && entry.Request <= len(r.world.Decisions) {
			r.addDecision(entry.Decision, &r.world.Decisions[entry.Request-1], entry.View.ExecuteNotAfter)
		}
	})
	for _, path := range paths {
		if err := history.ReadFile(path, func() history.Sink { return sink }); err != nil {
			// The checker reports the damage. The stations must come back regardless.
			r.logf("warning: %v", err)
		}
	}
}
