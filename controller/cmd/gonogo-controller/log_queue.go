package main

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	maxQueuedLogLines = 4096
	logFlushTimeout   = time.Second
)

// logQueue is an io.Writer that never blocks, so that a stalled reader of the log cannot delay a command or the end of a pulse.
type logQueue struct {
	// A nil line asks for a signal on flushed.
	lines        chan []byte
	flushed      chan struct{}
	droppedCount atomic.Int64
}

func startLogQueue(output io.Writer) *logQueue {
	q := &logQueue{lines: make(chan []byte, maxQueuedLogLines), flushed: make(chan struct{}, 1)}
	go func() {
		for line := range q.lines {
			if count := q.droppedCount.Swap(0); count > 0 {
				fmt.Fprintf(output, "ALARM: the log was blocked, and %d lines were dropped\n", count)
			}
			if line == nil {
				q.flushed <- struct{}{}
			} else {
				_, _ = output.Write(line) // There is no other channel on which to report a failure.
			}
		}
	}()
	return q
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedCount.Add(1)
	}
	return len(line), nil
}

// flushLines waits up to logFlushTimeout for the queued lines to be written.
func (q *logQueue) flushLines() {
	_, _ = q.Write(nil)
	select {
	case <-q.flushed:
	case <-time.After(logFlushTimeout):
	}
}
