package centre

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// writer saves the changes that no report carries, and publishes their events. It is safe for concurrent use.
type writer struct {
	db            *database.Database
	readClock     func() time.Time
	publishEvents func([]decision.Event)

	mutex sync.Mutex
	// open collects the writes of concurrent calls while an earlier transaction syncs, or is nil.
	open *writeGroup
	// unsaved has the replies that saveEntry is writing. Each slice is immutable.
	unsaved map[decision.ID][]receivedReply
}

type writeGroup struct {
	changes []func(*database.Transaction)
	// err is set before done is closed.
	err  error
	done chan struct{}
}

func (w *writer) updateDatabase(change func(*database.Transaction)) error {
	now := w.readClock()
	changes, err := w.db.Update(now, change)
	w.publishEvents(listEvents(now, changes))
	return err
}

// editSummary returns when ctx ends, even if the disk is stalled. edit may then still run.
func (w *writer) editSummary(ctx context.Context, id decision.ID, edit func(summary *database.Summary, now time.Time) error) error {
	return runUntilCancelled(ctx, func() error { return w.updateDatabase(func(t *database.Transaction) { t.EditSummary(id, edit) }) })
}

// updateInGroup is updateDatabase in a transaction that other calls share, so only the disk may make change fail.
func (w *writer) updateInGroup(change func(*database.Transaction)) error {
	w.mutex.Lock()
	isNew := w.open == nil
	if isNew {
		w.open = &writeGroup{done: make(chan struct{})}
	}
	group := w.open
	group.changes = append(group.changes, change)
	w.mutex.Unlock()
	if isNew {
		closeGroup := sync.OnceFunc(func() {
			w.mutex.Lock()
			defer w.mutex.Unlock()
			w.open = nil
		})
		group.err = w.updateDatabase(func(t *database.Transaction) {
			closeGroup()
			for _, change := range group.changes {
				change(t)
			}
		})
		// A faulty disk runs no transaction.
		closeGroup()
		close(group.done)
	}
	<-group.done
	return group.err
}

// saveEntry stores the entry of reply, which findSummary shows meanwhile. The member has it on disk.
func (w *writer) saveEntry(reply receivedReply) error {
	id := reply.Entry.ID
	w.mutex.Lock()
	w.unsaved[id] = append(slices.Clip(w.unsaved[id]), reply)
	w.mutex.Unlock()
	defer func() {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		if w.unsaved[id] = slices.DeleteFunc(slices.Clone(w.unsaved[id]), func(other receivedReply) bool { return other == reply }); len(w.unsaved[id]) == 0 {
			delete(w.unsaved, id)
		}
	}()
	return w.updateInGroup(func(t *database.Transaction) { t.AddEntry(reply.from, reply.Entry) })
}

// findSummary is database.Database.FindSummary with the replies that are being written, so that no answer precedes an older one.
func (w *writer) findSummary(id decision.ID) (*database.Summary, error) {
	w.mutex.Lock()
	replies := w.unsaved[id]
	w.mutex.Unlock()
	summary, err := w.db.FindSummary(id)
	for _, reply := range replies {
		summary = cmp.Or(summary, &database.Summary{ID: id})
		summary.MergeEntry(reply.from, reply.Entry)
	}
	return summary, err
}

func (w *writer) updateOpening(key string, change func(stored *database.Opening) *database.Opening) error {
	var readErr error
	err := w.updateInGroup(func(t *database.Transaction) { readErr = t.UpdateOpening(key, change) })
	return cmp.Or(err, readErr)
}

// readView returns the stored decision after a write.
func (w *writer) readView(id decision.ID) (decision.View, error) {
	summary, err := w.findSummary(id)
	if err != nil {
		return decision.View{}, err
	} else if summary == nil {
		return decision.View{}, decision.NewError(decision.CodeNotFound, "id", "no station has reported decision %s", id)
	}
	return summary.BuildView(w.readClock()), nil
}
