package adversary_test

import (
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
)

// The factories in this file wrap the production engine so that it breaks one rule.

func newFixedThresholdEngine(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
	config.ThresholdRandom = thresholdSource(1)
	return engine.New(now, config)
}

// earlySyncEngine confirms each batch at once, and writes it in the background.
type earlySyncEngine struct {
	*engine.Engine
	queue     []*decision.Batch
	isWriting bool
}

func newEarlySyncEngine(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
	inner, err := engine.New(now, config)
	return &earlySyncEngine{Engine: inner}, err
}

func (e *earlySyncEngine) Advance(now clock.Now) engine.Output {
	output := e.Engine.Advance(now)
	if batch := output.Batch; batch != nil {
		e.queue = append(e.queue, &decision.Batch{Records: slices.Clone(batch.Records), Levels: slices.Clone(batch.Levels), LostBefore: batch.LostBefore})
		// CompleteSync invalidates the output.
		output.Events, output.Datagrams = slices.Clone(output.Events), slices.Clone(output.Datagrams)
		for i := range output.Datagrams {
			output.Datagrams[i].Payload = slices.Clone(output.Datagrams[i].Payload)
		}
		e.Engine.CompleteSync(now, nil)
		output.Batch, output.WakeAt = nil, now.Mono+1
	}
	if !e.isWriting && len(e.queue) > 0 {
		output.Batch, e.isWriting = e.queue[0], true
	}
	return output
}

func (e *earlySyncEngine) CompleteSync(_ clock.Now, err error) {
	if e.isWriting = false; err == nil {
		e.queue = e.queue[1:]
	}
}

func hasSavedThreshold(record *decision.Record) bool {
	return record.Threshold > 0 && record.Level >= record.Threshold && record.Outcome == protocol.OutcomeNone
}

// stoppingEngine sends nothing while an open decision is at its threshold, as if it stopped at K.
type stoppingEngine struct {
	*engine.Engine
	archive   decision.Archive
	isStopped bool
}

func newStoppingEngine(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
	inner, err := engine.New(now, config)
	return &stoppingEngine{Engine: inner, archive: config.Archive}, err
}

func (e *stoppingEngine) CompleteSync(now clock.Now, err error) {
	e.Engine.CompleteSync(now, err)
	e.isStopped = false
	_ = e.archive.ScanRecords(decision.ID{}, func(record decision.Record) bool {
		e.isStopped = hasSavedThreshold(&record)
		return !e.isStopped
	})
}

func (e *stoppingEngine) Advance(now clock.Now) engine.Output {
	output := e.Engine.Advance(now)
	if e.isStopped {
		output.Datagrams = nil
	}
	return output
}

// eagerRestartEngine reports GO at once for a decision that it finds at its threshold after a restart.
type eagerRestartEngine struct {
	*engine.Engine
	recovered []decision.Record
}

func newEagerRestartEngine(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
	recovered := slices.Clone(config.Recovered.Unfinished)
	inner, err := engine.New(now, config)
	return &eagerRestartEngine{Engine: inner, recovered: recovered}, err
}

func (e *eagerRestartEngine) Get(now clock.Now, id decision.ID) (decision.View, error) {
	view, err := e.Engine.Get(now, id)
	if slices.ContainsFunc(e.recovered, func(record decision.Record) bool { return record.Spec.ID == id && hasSavedThreshold(&record) }) {
		view.Status = decision.StatusGo
	}
	return view, err
}

// earlyTimeEngine shows the time of execution in a pending view as soon as the threshold is on disk.
type earlyTimeEngine struct {
	*engine.Engine
	archive decision.Archive
}

func newEarlyTimeEngine(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
	inner, err := engine.New(now, config)
	return &earlyTimeEngine{Engine: inner, archive: config.Archive}, err
}

func (e *earlyTimeEngine) Get(now clock.Now, id decision.ID) (decision.View, error) {
	view, err := e.Engine.Get(now, id)
	if record, _, _ := e.archive.FindRecord(id); hasSavedThreshold(&record) {
		view.Lead = record.GetLead()
	}
	return view, err
}

// earlyGoEngine shows GO from max_skew before the time of execution, without level K+1.
type earlyGoEngine struct{ earlyTimeEngine }

func newEarlyGoEngine(_ int, now clock.Now, config engine.Config) (sim.Engine, error) {
	inner, err := engine.New(now, config)
	return &earlyGoEngine{earlyTimeEngine{Engine: inner, archive: config.Archive}}, err
}

func (e *earlyGoEngine) Get(now clock.Now, id decision.ID) (decision.View, error) {
	view, err := e.Engine.Get(now, id)
	if record, _, _ := e.archive.FindRecord(id); hasSavedThreshold(&record) && now.Wall.After(record.GetEarliestExecuteAt()) {
		view.Status = decision.StatusGo
	}
	return view, err
}
