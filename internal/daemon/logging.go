package daemon

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/fleet"
	"github.com/pelham-grid/gonogo/internal/protocol"
)

const (
	logQueueLines   = 1024
	logFlushTimeout = time.Second
)

// logQueue keeps a blocked log reader from stalling the engine. It drops lines when it is full.
type logQueue struct {
	// lines ends with a nil element.
	lines        chan []byte
	flushed      chan struct{}
	droppedLines atomic.Uint64
}

func newLogQueue(output io.Writer) *logQueue {
	queue := &logQueue{lines: make(chan []byte, logQueueLines), flushed: make(chan struct{})}
	go func() {
		defer close(queue.flushed)
		for line := <-queue.lines; line != nil; line = <-queue.lines {
			_, _ = output.Write(line) // There is nowhere to report a failure.
		}
	}()
	return queue
}

func (q *logQueue) Write(line []byte) (int, error) {
	select {
	case q.lines <- bytes.Clone(line):
	default:
		q.droppedLines.Add(1)
	}
	return len(line), nil
}

// close writes the queued lines, for up to logFlushTimeout.
func (q *logQueue) close() {
	go func() { q.lines <- nil }()
	select {
	case <-q.flushed:
	case <-time.After(logFlushTimeout):
	}
}

func newLogger(config LogConfig, output io.Writer) *slog.Logger {
	var level slog.Level
	_ = level.UnmarshalText([]byte(config.Level)) // Config.validate has parsed it.
	options := &slog.HandlerOptions{Level: level}
	if config.Format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}

// logEvent logs alarms, and other events at the debug level. An event holds no threshold or level.
func logEvent(logger *slog.Logger, stations *fleet.Fleet, event *decision.Event) {
	level, message := slog.LevelDebug, "decision event"
	switch {
	case event.Type == decision.EventSplit:
		level, message = slog.LevelError, "the group split"
	case event.Type == decision.EventMissed:
		level, message = slog.LevelError, "a member missed execution"
	case event.Type == decision.EventUnsaved:
		level, message = slog.LevelError, "the outcome is not on disk at the deadline"
	case isUncertainResult(event):
		level, message = slog.LevelWarn, "the group's outcome is uncertain"
	case event.Type == decision.EventReconciled:
		level, message = slog.LevelInfo, "the group turned out unanimous"
	}
	if !logger.Enabled(context.Background(), level) {
		return
	}
	view := &event.View
	attributes := []any{
		"event", event.Type, "decision", view.Spec.ID.String(), "action", view.Spec.Action,
		"status", view.Status, "reason", view.Reason, "group", view.Group,
	}
	if member := stations.FindByID(event.Member); member != nil {
		attributes = append(attributes, "member", member.Name)
	}
	logger.Log(context.Background(), level, message, attributes...)
}

func isUncertainResult(event *decision.Event) bool {
	return event.Type == decision.EventDecided && event.View.Group == protocol.GroupUncertain
}
