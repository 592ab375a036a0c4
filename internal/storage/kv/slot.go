package kv

import (
	"errors"
	"io"
	"sync"
	"sync/atomic"
)

// ErrNotOpen is the error of Slot.Use for an empty slot.
var ErrNotOpen = errors.New("the database is not open")

// Slot holds the open instance of a database, which one goroutine replaces after a fault while others read. The zero value is empty.
type Slot[T interface {
	comparable
	io.Closer
}] struct {
	current atomic.Pointer[slotEntry[T]]
}

type slotEntry[T any] struct {
	instance T
	// openMutex is read-locked during each use, and stays locked after the close.
	openMutex sync.RWMutex
}

// Get returns the instance, or the zero value. Unless the caller is the one that replaces it, it may be closed at any time.
func (s *Slot[T]) Get() (instance T) {
	if entry := s.current.Load(); entry != nil {
		return entry.instance
	}
	return instance
}

// Use keeps the instance open during use. It never waits, and calls may nest.
func (s *Slot[T]) Use(use func(T) error) error {
	entry := s.current.Load()
	for entry != nil && !entry.openMutex.TryRLock() {
		entry = s.current.Load()
	}
	if entry == nil {
		return ErrNotOpen
	}
	defer entry.openMutex.RUnlock()
	return use(entry.instance)
}

// Replace closes the previous instance once its uses have ended. The zero value of next empties the slot.
func (s *Slot[T]) Replace(next T) error {
	var entry *slotEntry[T]
	if next != *new(T) {
		entry = &slotEntry[T]{instance: next}
	}
	previous := s.current.Swap(entry)
	if previous == nil {
		return nil
	}
	previous.openMutex.Lock()
	return previous.instance.Close()
}
