// Package apitest serves the real API on loopback over a scripted station, for tests.
package apitest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/server/api"
	"github.com/pelham-grid/gonogo/internal/station/engine"
)

// Token is the API token of every Station.
const Token = "test-token"

// CancellationID is that of every cancellation.
var CancellationID = decision.CancellationID{1, 2, 3, 4, 5}

// Script is the state that a test controls.
type Script struct {
	// Err, if set, is returned by every write, and by Plan and List.
	Err error
	// GoodListCount is the number of calls of List that still succeed despite Err.
	GoodListCount int
	// OpenedStatus is the status that Open gives a decision; pending if empty.
	OpenedStatus decision.Status
	// IsRepeat is returned by Open.
	IsRepeat bool
	// IsCutOff makes a cancellation incomplete.
	IsCutOff bool
	Status   engine.Status
	Plans    decision.PlanTable
	Reports  []decision.MemberReport
	// WindowEnd, unless zero, is the end of every execution window.
	WindowEnd time.Time
	// Requests and Confirmed record the calls of Open and Plan, and the successful ones of DeliverExecute.
	Requests  []decision.Request
	Confirmed []decision.ID
	// ApprovalCount counts the calls of ApproveVote.
	ApprovalCount int
	// BeforeUpdate, unless nil, runs at the start of each vote, result and cancellation.
	BeforeUpdate func()
	// CheckHistory and CheckHistoryGap, unless nil, give the results of those of api.Config.
	CheckHistory, CheckHistoryGap func() error
}

// Station is an api.Backend for the fleet north (1, itself), east (2) and west (3).
type Station struct {
	Address string
	Client  *client.Client
	Hub     *api.Hub
	Guard   *access.Guard

	t      testing.TB
	fleet  *fleet.Fleet
	server *api.Server
	mutex  sync.Mutex
	script Script
	views  []decision.View
}

// Start serves a station until the test ends.
func Start(t testing.TB) *Station {
	t.Helper()
	var stations []fleet.Station
	for i, name := range []string{"north", "east", "west"} {
		stations = append(stations, fleet.Station{
			ID: fleet.StationID(i + 1), Name: name, Address: netip.MustParseAddrPort(fmt.Sprintf("127.0.0.1:%d", 7001+i)),
			PublicKey: fleet.PrivateKey{1: byte(i + 1)}.DerivePublicKey(), Link: fleet.Link{Rate: 1e6},
		})
	}
	s := &Station{t: t, Address: netip.AddrPortFrom(fleettest.DrawHost(), 0).String(), script: Script{Status: engine.Status{Ready: true}}}
	s.Guard = access.NewGuard(slog.New(slog.DiscardHandler), access.NewDefaultToken(Token))
	var err error
	s.fleet, err = fleet.New(stations)
	require.NoError(s.t, err)
	s.Serve()
	s.Client, err = client.New(client.Config{Address: s.Address, Token: Token})
	require.NoError(s.t, err)
	t.Cleanup(s.Stop)
	t.Cleanup(s.Client.Close)
	return s
}

// Serve starts a new process's API on the same address, with the stored decisions and no events.
func (s *Station) Serve() {
	var listener net.Listener
	var err error
	// A child process of a parallel test may hold the previous listener between its fork and its exec.
	testutil.WaitUntil(s.t, s.Address+" is free", func() bool {
		listener, err = net.Listen("tcp", s.Address)
		return !errors.Is(err, syscall.EADDRINUSE)
	})
	require.NoError(s.t, err)
	s.Address, s.Hub = listener.Addr().String(), api.NewHub(time.Now)
	server, err := api.NewServer(api.Config{
		Backend: s, Hub: s.Hub, Station: "north", Guard: s.Guard, Logger: slog.New(slog.DiscardHandler),
		CheckHistory:    func(_, _ decision.ID) error { return s.runCheck(&s.script.CheckHistory) },
		CheckHistoryGap: func(_, _ decision.ID, _ bool) error { return s.runCheck(&s.script.CheckHistoryGap) },
	})
	require.NoError(s.t, err)
	s.server = server
	go func() { _ = server.Serve(listener) }()
	require.NoError(s.t, s.awaitServing())
}

// runCheck calls a function of the script, unless that is nil.
func (s *Station) runCheck(check *func() error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if *check == nil {
		return nil
	}
	return (*check)()
}

// awaitServing makes sure that the server owns its listener, so that Stop frees the address.
func (s *Station) awaitServing() error {
	probe, err := client.New(client.Config{Address: s.Address, Token: Token})
	if err == nil {
		defer probe.Close()
		_, err = probe.GetStatus(context.Background())
	}
	return err
}

// Stop drops every connection, as a crash does.
func (s *Station) Stop() { s.server.Close() }

// Shutdown stops as a daemon does.
func (s *Station) Shutdown(ctx context.Context) error {
	s.Hub.Close()
	return s.server.Shutdown(ctx)
}

// Update reads or changes the script.
func (s *Station) Update(change func(*Script)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change(&s.script)
}

// NewView returns a decision among all three stations, with vote_by 10 s and the deadline 20 s after createdAt.
// A saved outcome is unanimous.
func NewView(createdAt time.Time, serial uint16, status decision.Status) decision.View {
	groups := map[decision.Status]protocol.Group{
		decision.StatusGo: protocol.GroupAllGo, decision.StatusNoGo: protocol.GroupAllNoGo, decision.StatusAbstained: protocol.GroupAllNoGo,
	}
	return decision.View{Status: status, Group: groups[status], Spec: decision.Spec{
		ID:      decision.NewID(createdAt, 1, [decision.IDRandomBytes]byte{byte(serial >> 8), byte(serial)}),
		Members: []fleet.StationID{1, 2, 3}, Action: "close tie", Rounds: 50, PredictedGo: 0.995,
		VoteBy: 10 * time.Second, CommitAt: 12 * time.Second, Deadline: 20 * time.Second,
	}}
}

// Store adds or replaces a decision, and publishes an event of each given type.
func (s *Station) Store(view decision.View, eventTypes ...decision.EventType) {
	s.mutex.Lock()
	if index, found := s.findView(view.Spec.ID); found {
		s.views[index] = view
	} else {
		s.views = slices.Insert(s.views, index, view)
	}
	s.mutex.Unlock()
	for _, eventType := range eventTypes {
		s.Hub.Publish([]decision.Event{{Type: eventType, View: view}})
	}
}

func (s *Station) findView(id decision.ID) (index int, found bool) {
	return slices.BinarySearchFunc(s.views, id, func(view decision.View, id decision.ID) int { return decision.CompareIDs(view.Spec.ID, id) })
}

func (s *Station) recordRequest(request decision.Request) (script Script) {
	s.Update(func(current *Script) {
		current.Requests = append(current.Requests, request)
		script = *current
	})
	return script
}

// Open implements api.Backend.
func (s *Station) Open(_ context.Context, request decision.Request) (_ decision.View, isRepeat bool, _ error) {
	script := s.recordRequest(request)
	if script.Err != nil {
		return decision.View{}, false, script.Err
	}
	view := NewView(time.Now(), uint16(len(script.Requests)), cmp.Or(script.OpenedStatus, decision.StatusPending))
	view.Spec.Action, view.Spec.RetryOf, view.Vote, view.OpenedBy = request.Action, request.RetryOf, request.Vote, request.OpenedBy
	s.Store(view)
	return view, script.IsRepeat, nil
}

// Vote implements api.Backend.
func (s *Station) Vote(ctx context.Context, id decision.ID, ballot decision.Ballot) (decision.View, error) {
	return s.updateView(ctx, id, func(view *decision.View) { view.Vote, view.Note = ballot.Vote, ballot.Note })
}

// Cancel implements api.Backend.
func (s *Station) Cancel(ctx context.Context, id decision.ID, note, caller string) (_ decision.View, result decision.CancelResult, _ error) {
	view, err := s.updateView(ctx, id, func(view *decision.View) {
		view.Status, view.Reason, view.Group = decision.StatusNoGo, decision.ReasonCancelled, protocol.GroupAllNoGo
		view.Note, view.CancelledBy = note, caller
	})
	s.Update(func(script *Script) {
		result = decision.CancelResult{ID: CancellationID, ConfirmedBy: view.Spec.Members}
		if script.IsCutOff && err == nil {
			err = &decision.Error{
				Code: decision.CodeTimeout, Message: "the cancellation is incomplete",
				Cancellations: []decision.ActionCancellation{{ID: CancellationID, Caller: caller, Note: note}}, ConfirmedBy: []fleet.StationID{1},
			}
		}
	})
	return view, result, err
}

// ReportResult implements api.Backend.
func (s *Station) ReportResult(ctx context.Context, id decision.ID, result decision.Result) (decision.View, error) {
	return s.updateView(ctx, id, func(view *decision.View) { view.Result = result })
}

func (s *Station) updateView(ctx context.Context, id decision.ID, change func(*decision.View)) (decision.View, error) {
	var beforeUpdate func()
	if s.Update(func(script *Script) { beforeUpdate = script.BeforeUpdate }); beforeUpdate != nil {
		beforeUpdate()
	}
	view, err := s.Get(ctx, id)
	s.Update(func(script *Script) { err = cmp.Or(script.Err, err) })
	if err == nil {
		change(&view)
		s.Store(view)
	}
	return view, err
}

// Get implements api.Backend.
func (s *Station) Get(_ context.Context, id decision.ID) (decision.View, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index, found := s.findView(id)
	if !found {
		return decision.View{}, decision.NewError(decision.CodeNotFound, "id", "no decision %s", id)
	}
	return s.views[index], nil
}

// List implements api.Backend.
func (s *Station) List(_ context.Context, from decision.ID, limit int, isDescending bool) ([]decision.View, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.script.GoodListCount--; s.script.Err != nil && s.script.GoodListCount < 0 {
		return nil, s.script.Err
	}
	index, _ := s.findView(from)
	if isDescending {
		if from == (decision.ID{}) {
			index = len(s.views)
		}
		views := slices.Clone(s.views[max(index-limit, 0):index])
		slices.Reverse(views)
		return views, nil
	}
	return slices.Clone(s.views[index:min(index+limit, len(s.views))]), nil
}

// ReadAction implements api.Backend. It considers only id and its stored retries.
func (s *Station) ReadAction(_ context.Context, id decision.ID) (status decision.ActionStatus, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, view := range s.views {
		if view.Spec.RetryOf == id && view.Group != protocol.GroupAllNoGo {
			status.MaySwitch, status.Attempt = true, view.Spec.ID
		}
		if view.Spec.ID == id && view.CancelledBy != "" {
			status.Cancellations = []decision.ActionCancellation{{ID: CancellationID, Caller: view.CancelledBy, Note: view.Note}}
		}
	}
	return status, nil
}

// Inspect implements api.Backend, with a threshold of 7.
func (s *Station) Inspect(ctx context.Context, id decision.ID) (decision.Inspection, error) {
	view, err := s.Get(ctx, id)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return decision.Inspection{View: view, Threshold: 7, Reports: slices.Clone(s.script.Reports)}, err
}

// Plan implements api.Backend.
func (s *Station) Plan(_ context.Context, request decision.Request) (decision.PlanTable, error) {
	script := s.recordRequest(request)
	return script.Plans, script.Err
}

// ApproveVote implements api.Executor. The scripted station runs no levels, so there is nothing to release.
func (s *Station) ApproveVote(context.Context, decision.ID, time.Duration) error {
	s.Update(func(script *Script) { script.ApprovalCount++ })
	return nil
}

// DeliverExecute implements api.Executor. The window is open while the stored execution is due.
func (s *Station) DeliverExecute(ctx context.Context, id decision.ID, write func(expiresAt time.Time) error) error {
	view, err := s.Get(ctx, id)
	if err != nil || view.Execution != decision.ExecutionDue {
		return err
	}
	s.Update(func(script *Script) {
		if err = write(cmp.Or(script.WindowEnd, time.Now().Add(decision.ExecuteWindow))); err == nil {
			script.Confirmed = append(script.Confirmed, id)
		}
	})
	return err
}

// GetStatus implements api.Backend.
func (s *Station) GetStatus(context.Context) (status engine.Status, _ error) {
	s.Update(func(script *Script) { status = script.Status })
	return status, nil
}

// Drain implements api.Backend.
func (s *Station) Drain(context.Context) error {
	s.Update(func(script *Script) { script.Status.Draining = true })
	return nil
}

// GetFleet implements api.Backend.
func (s *Station) GetFleet() *fleet.Fleet { return s.fleet }
