package daemon

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
)

const (
	logQueueLines   = 1024
	logFlushTimeout = time.Second
)

// logQueue keeps a blocked log reader from stalling the engine. It drops lines when it is full,
// and those that output refuses.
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
			if _, err := output.Write(line); err != nil {
				queue.droppedLines.Add(1)
			}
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

// TimeoutWriter abandons a write after logFlushTimeout, so that a station whose log reader has
// stalled can still exit after printing its last error.
type TimeoutWriter struct{ Output io.Writer }

// Write never fails.
func (w TimeoutWriter) Write(line []byte) (int, error) {
	queue := newLogQueue(w.Output)
	defer queue.close()
	return queue.Write(line)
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
	switch alarmType, isAlarm := alarm.FindByCode(event.Type); {
	case isAlarm:
		level, message = slog.LevelError, alarmType.GetDefinition().LogMessage
	case isUncertainResult(event):
		level, message = slog.LevelWarn, "the group's outcome is uncertain"
	case event.Type == decision.EventReconciled:
		level, message = slog.LevelInfo, "the group turned out unanimous"
	case event.Type == decision.EventResolved:
		level, message = slog.LevelInfo, "an operator has resolved the decision"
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
	if event.Type == decision.EventFailed {
		attributes = append(attributes, "failed_by", joinStationNames(stations, view.FailedBy))
	}
	if event.Type == decision.EventUnconfirmed {
		attributes = append(attributes, "unreported", joinStationNames(stations, view.Unreported))
	}
	if view.Resolution != nil {
		attributes = append(attributes, "resolved_by", view.Resolution.By)
	}
	logger.Log(context.Background(), level, message, attributes...)
}

// logClones logs a change in the stations whose key has two live holders.
func logClones(logger *slog.Logger, stations *fleet.Fleet, previous, current []fleet.StationID) {
	switch {
	case slices.Equal(previous, current):
	case len(current) == 0:
		logger.Info("every station's key has one holder again")
	default:
		logger.Error("two running nodes hold one station's key; stop the copy", "stations", joinStationNames(stations, current))
	}
}

// joinStationNames gives the ID of a station that has left the fleet.
func joinStationNames(stations *fleet.Fleet, ids []fleet.StationID) string {
	names := make([]string, len(ids))
	for index, id := range ids {
		names[index] = fmt.Sprint("#", id)
		if station := stations.FindByID(id); station != nil {
			names[index] = station.Name
		}
	}
	return fleet.JoinNames(names, ',')
}

func isUncertainResult(event *decision.Event) bool {
	return event.Type == decision.EventDecided && event.View.Group == protocol.GroupUncertain
}
