package lifecycle

import (
	"errors"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// maxRecentIDs covers MaxDeadline at 18 decisions a second, five times a storm's mean for one station.
const maxRecentIDs = 1 << 16

// recentIndex holds every stored ID in a range around the present, so that joining a decision needs no
// read. The range is read again only after a step of the clock.
type recentIndex struct {
	ids      []decision.ID
	isLoaded bool
	// The range is from to before. A zero before means no upper limit.
	from, before decision.ID
	// loadFrom is the start of the scan in progress, or zero. No scan starts before loadAt.
	loadFrom decision.ID
	loadAt   time.Duration
}

func (x *recentIndex) coversID(id decision.ID) bool {
	return x.isLoaded && decision.CompareIDs(id, x.from) >= 0 && (x.before.IsZero() || decision.CompareIDs(id, x.before) < 0)
}

func (x *recentIndex) findID(id decision.ID) (index int, found bool) {
	return slices.BinarySearchFunc(x.ids, id, decision.CompareIDs)
}

// MayHaveRecord is false only if the station has no record of id. A wall clock
// that stepped back can make a finished decision look current, and the station must not vote in it again.
func (t *Table) MayHaveRecord(id decision.ID) bool {
	_, found := t.recent.findID(id)
	return found || !t.recent.coversID(id) || t.entries[id] != nil
}

// HasRecentIDs reports whether the first scan has ended. Until then MayHaveRecord is true of every ID.
func (t *Table) HasRecentIDs() bool { return t.recent.isLoaded }

// addID also forgets the IDs that are too old to join.
func (x *recentIndex) addID(now clock.Now, id decision.ID) {
	index, found := x.findID(id)
	if found {
		return
	}
	x.ids = slices.Insert(x.ids, index, id)
	oldCount, _ := x.findID(decision.GetLowestID(now.Wall.Add(-decision.MaxDeadline)))
	if oldCount = max(oldCount, len(x.ids)-maxRecentIDs); oldCount > 0 {
		if from := decision.GetLowestID(x.ids[oldCount-1].CreatedAt().Add(time.Millisecond)); decision.CompareIDs(from, x.from) > 0 {
			x.from = from
		}
		x.ids = x.ids[oldCount:]
	}
}

// refreshRecent starts or finishes a scan if the index does not cover the present.
func (t *Table) refreshRecent(now clock.Now) {
	x := &t.recent
	if x.loadFrom.IsZero() {
		if now.Mono < x.loadAt || x.coversID(decision.GetLowestID(now.Wall)) {
			return
		}
		// The initiator makes the ID differ from zero at any time.
		x.loadFrom = decision.NewID(now.Wall.Add(-time.Minute), t.config.Self, [decision.IDRandomBytes]byte{})
	}
	scan := IDScan{From: x.loadFrom, MaxScanned: maxRecentIDs / 2, MaxIDs: maxRecentIDs / 2}
	page, err := t.Reader.ScanIDs("recent", scan)
	// The scan outlasts a stall, so that the station can join as soon as that ends.
	if errors.Is(err, decision.ErrPending) || err != nil && t.Reader.isStalled {
		return
	}
	x.loadFrom, x.loadAt = decision.ID{}, now.Mono+ResultLifetime
	if err != nil {
		return
	}
	// The index has the writes that the scan was too early for.
	x.ids = append(x.ids, page.IDs...)
	slices.SortFunc(x.ids, decision.CompareIDs)
	x.isLoaded, x.from, x.before = true, scan.From, page.Next
	x.ids = slices.DeleteFunc(slices.Compact(x.ids), func(id decision.ID) bool { return !x.coversID(id) })
}
