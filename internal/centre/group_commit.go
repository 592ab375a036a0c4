package centre

import (
	"cmp"
	"sync"

	"github.com/pelham-grid/gonogo/internal/centre/database"
)

// groupCommit collects the writes of concurrent calls while an earlier transaction syncs.
type groupCommit struct {
	mutex sync.Mutex
	// open is the group that waits for its transaction, or nil.
	open *writeGroup
}

type writeGroup struct {
	changes []func(*database.Transaction)
	// err is set before done is closed.
	err  error
	done chan struct{}
}

// addChange returns the open group, and whether the caller has created it and must commit it.
func (g *groupCommit) addChange(change func(*database.Transaction)) (group *writeGroup, isNew bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isNew = g.open == nil; isNew {
		g.open = &writeGroup{done: make(chan struct{})}
	}
	g.open.changes = append(g.open.changes, change)
	return g.open, isNew
}

// closeGroup ends the additions to group. It may be repeated.
func (g *groupCommit) closeGroup(group *writeGroup) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.open == group {
		g.open = nil
	}
}

// updateInGroup is updateDatabase in a transaction that other calls share, so only the disk may make change fail.
func (c *Centre) updateInGroup(change func(*database.Transaction)) error {
	group, isNew := c.groupCommit.addChange(change)
	if isNew {
		group.err = c.updateDatabase(func(t *database.Transaction) {
			c.groupCommit.closeGroup(group)
			for _, change := range group.changes {
				change(t)
			}
		})
		// A faulty disk runs no transaction.
		c.groupCommit.closeGroup(group)
		close(group.done)
	}
	<-group.done
	return group.err
}

func (c *Centre) updateOpening(key string, change func(stored *database.Opening) *database.Opening) error {
	var readErr error
	err := c.updateInGroup(func(t *database.Transaction) { readErr = t.UpdateOpening(key, change) })
	return cmp.Or(err, readErr)
}
