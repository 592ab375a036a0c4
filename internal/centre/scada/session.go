package scada

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/server"
	"golang.org/x/sync/semaphore"
)

const (
	// selectTimeout is how long a select permits its execute.
	selectTimeout = 30 * time.Second
	// maxCommandAge is how far the time tag of a command may be from the centre's clock.
	maxCommandAge = 10 * time.Second
	// openTimeout from a command's arrival, it is refused. It is that of an opening call of the API.
	openTimeout = 10 * time.Second
	// maxOperations of one connection await their last response at a time. It covers 300 orders a second of 25 s each.
	maxOperations = 8192
	// objectsPerASDU of the largest type, a scaled value with a time tag, fit into one frame.
	objectsPerASDU = 18
)

// session is one master's connection.
type session struct {
	server *Server
	link   *server.Session
	master *Master
	logger *slog.Logger
	// serverCtx outlasts the connection.
	serverCtx  context.Context
	operations *semaphore.Weighted
	// queues is by the address of a command. The address 0 has all other requests. The library's dispatcher owns the map.
	queues map[asdu.IOA]*requestQueue

	// mutex keeps an older value from following a newer one.
	mutex sync.Mutex
	// sent has the values that the master is assumed to hold.
	sent map[asdu.IOA]pointValue
}

// requestQueue keeps the order of the requests of one address.
type requestQueue struct {
	// answered is closed once the last request has been confirmed or refused. It is nil before the first.
	answered chan struct{}
	// selected belongs to the request that is being answered.
	selected selection
}

type selection struct {
	point     *actionPoint
	expiresAt time.Time
}

func newSession(ctx context.Context, owner *Server, link *server.Session) *session {
	s := &session{
		server: owner, link: link, master: owner.findMaster(link.RemoteAddr()), serverCtx: ctx,
		operations: semaphore.NewWeighted(maxOperations), queues: map[asdu.IOA]*requestQueue{},
	}
	s.logger = owner.logger.With("master", s.master.Name)
	s.sent, _ = owner.getValues()
	return s
}

// reply ignores an error, which means that the connection has ended or stopped.
func (s *session) reply(request *asdu.ASDU, cause asdu.Cause, isPositive bool) {
	_ = s.link.Reply(request, cause, !isPositive)
}

// sendValues sends all points for an interrogation, and otherwise those that have changed. It returns the channel of Server.getValues.
func (s *session) sendValues(cause asdu.Cause) <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	values, changed := s.server.getValues()
	var timeTag asdu.Timestamp
	if cause == asdu.CauseSpontaneous {
		timeTag = asdu.At(s.server.readClock())
	}
	var alarms, states []asdu.InformationObject
	for _, address := range slices.Sorted(maps.Keys(values)) {
		value, quality := values[address], asdu.QualityGood
		if !value.isValid {
			quality = asdu.QualityInvalid
		}
		switch {
		case cause == asdu.CauseSpontaneous && value == s.sent[address]:
		case value.isAlarm:
			alarms = append(alarms, asdu.SinglePoint{IOA: address, Value: value.number != 0, Quality: quality, Time: timeTag})
		default:
			states = append(states, asdu.MeasuredScaled{IOA: address, Value: value.number, Quality: quality, Time: timeTag})
		}
	}
	for _, objects := range [][]asdu.InformationObject{alarms, states} {
		for chunk := range slices.Chunk(objects, objectsPerASDU) {
			if s.link.Send(s.link.Context(), asdu.New(cause, asdu.CommonAddr(s.server.config.CommonAddress), chunk...)) != nil {
				return changed
			}
			for _, object := range chunk {
				s.sent[object.Address()] = values[object.Address()]
			}
		}
	}
	return changed
}

// sendChanges runs until the connection ends. The changes during a stop of data transfer follow its start.
func (s *session) sendChanges() {
	for ctx := s.link.Context(); ctx.Err() == nil; {
		if !s.link.Started() {
			_ = sleep(ctx, alarmInterval) // The loop's condition sees the error.
			continue
		}
		select {
		case <-s.sendValues(asdu.CauseSpontaneous):
		case <-time.After(groupInterval):
		case <-ctx.Done():
		}
	}
}

// queueRequest runs answer after that of the earlier requests of address, and then its result, unless that is nil. The dispatcher must
// not wait: it alone notices the arrival of a request and the end of the connection.
func (s *session) queueRequest(request *asdu.ASDU, address asdu.IOA, answer func(*requestQueue) (terminate func())) {
	if !s.operations.TryAcquire(1) {
		s.logger.Warn("refused a request", "address", address, "cause", "too many requests of this connection are in progress")
		_ = s.link.Negative(request) // As in reply.
		return
	}
	if s.queues[address] == nil {
		s.queues[address] = &requestQueue{}
	}
	queue, own := s.queues[address], make(chan struct{})
	previous := queue.answered
	queue.answered = own
	s.server.tasks.Go(func() {
		defer s.operations.Release(1)
		if previous != nil {
			<-previous
		}
		terminate := answer(queue)
		if close(own); terminate != nil {
			terminate()
		}
	})
}

// queueSystemRequest returns the handler of the requests that answer serves.
func queueSystemRequest(answer func(*session, *asdu.ASDU)) func(*session, *asdu.ASDU) {
	return func(s *session, request *asdu.ASDU) {
		s.queueRequest(request, 0, func(*requestQueue) func() {
			answer(s, request)
			return nil
		})
	}
}

func (s *session) answerInterrogation(request *asdu.ASDU) {
	// The response to the global address has the station's own.
	own := *request
	own.CommonAddr = asdu.CommonAddr(s.server.config.CommonAddress)
	if interrogation, _ := request.First().(asdu.Interrogation); request.Cause != asdu.CauseActivation || interrogation.Qualifier != asdu.QOIStation {
		_ = s.link.Negative(&own) // As in reply.
		return
	}
	s.reply(&own, asdu.CauseActivationCon, true)
	s.sendValues(asdu.CauseInterrogatedStation)
	s.reply(&own, asdu.CauseActivationTerm, true)
}

func (s *session) answerTest(request *asdu.ASDU) { s.reply(request, asdu.CauseActivationCon, true) }

// command is a single or double command.
type command struct {
	commandKey
	isSelect, isValid bool
	timeTag           asdu.Timestamp
}

func readCommand(object asdu.InformationObject) command {
	switch o := object.(type) {
	case asdu.SingleCommand:
		return command{commandKey{o.IOA, o.Value}, o.Select, true, o.Time}
	case asdu.DoubleCommand:
		return command{commandKey{o.IOA, o.Value == asdu.DoubleOn}, o.Select, o.Value == asdu.DoubleOn || o.Value == asdu.DoubleOff, o.Time}
	default:
		return command{}
	}
}

// checkCommand refuses what no master means as an order to switch now.
func (s *session) checkCommand(request *asdu.ASDU, received command) error {
	hasTimeTag := request.Type == asdu.C_SC_TA_1 || request.Type == asdu.C_DC_TA_1
	switch {
	case !received.isValid || s.server.pointsByCommand[received.commandKey] == nil:
		return errors.New("no action has this value of the command")
	case request.Test || request.Negative || request.Len() != 1:
		return errors.New("the command is marked as a test or negative, or has several objects")
	case hasTimeTag && (received.timeTag.Invalid || s.server.readClock().Sub(received.timeTag.Time).Abs() > maxCommandAge):
		return errors.New("the command's time tag is invalid, or differs from the centre's time in UTC by over " + maxCommandAge.String())
	default:
		return nil
	}
}

func (s *session) handleCommand(request *asdu.ASDU) {
	received, points := readCommand(request.First()), s.server.pointsByCommand
	isKnown, address := points[commandKey{received.address, true}] != nil || points[commandKey{received.address, false}] != nil, asdu.IOA(0)
	if isKnown {
		address = received.address
	}
	arrivedAt, invalid := time.Now(), s.checkCommand(request, received)
	s.queueRequest(request, address, func(queue *requestQueue) (terminate func()) {
		switch selected := queue.selected; {
		case request.CommonAddr != asdu.CommonAddr(s.server.config.CommonAddress):
			s.reply(request, asdu.CauseUnknownCommonAddr, false)
			return nil
		case !isKnown:
			s.reply(request, asdu.CauseUnknownIOA, false)
			return nil
		case request.Cause == asdu.CauseDeactivation:
			s.reply(request, asdu.CauseDeactivationCon, selected.point != nil)
		case invalid != nil:
			s.confirmCommand(request, invalid)
		default:
			return s.answerCommand(request, queue, arrivedAt)
		}
		queue.selected = selection{}
		return nil
	})
}

// answerCommand confirms or refuses a valid command. For an execute that it has confirmed, it returns the rest of the work.
func (s *session) answerCommand(request *asdu.ASDU, queue *requestQueue, arrivedAt time.Time) (terminate func()) {
	received := readCommand(request.First())
	point, selected := s.server.pointsByCommand[received.commandKey], queue.selected
	// Any command of an address ends its selection.
	queue.selected = selection{}
	// A master that has closed the connection has given the command up, and may since have ordered its reverse at the other centre.
	ctx, cancel := context.WithDeadline(s.link.Context(), arrivedAt.Add(openTimeout))
	defer cancel()
	if received.isSelect {
		_, err := point.planCommand(ctx, s.master)
		if err == nil {
			queue.selected = selection{point, time.Now().Add(selectTimeout)}
		}
		s.confirmCommand(request, err)
		return nil
	}
	started, err := point.startOperation(ctx, s.master, selected.point == point && arrivedAt.Before(selected.expiresAt))
	if s.confirmCommand(request, err); err != nil {
		return nil
	}
	return func() { s.terminateCommand(request, point, started) }
}

// confirmCommand logs the cause of a refusal, which the protocol cannot carry.
func (s *session) confirmCommand(request *asdu.ASDU, refusal error) {
	if received := readCommand(request.First()); refusal != nil {
		s.logger.Warn("refused a command", "address", received.address, "on", received.isOn, "select", received.isSelect, "cause", refusal)
	}
	s.reply(request, asdu.CauseActivationCon, refusal == nil)
}

func (s *session) terminateCommand(request *asdu.ASDU, point *actionPoint, started operation) {
	s.logger.Info("accepted a command", "action", point.Action.Action, "decision", started.id.String())
	ctx := s.link.Context()
	// The state point must show an unanswered request also after the connection has ended. Commands that only join would accumulate.
	if started.key != "" {
		ctx = s.serverCtx
	}
	id, state := point.waitForEnd(ctx, started)
	if ctx.Err() != nil {
		return
	}
	s.logger.Info("terminated a command", "action", point.Action.Action, "decision", id.String(), "state", state)
	// The master learns the state before the termination.
	if point.statePoint != nil {
		if id.IsZero() {
			point.statePoint.recordUnansweredCommand(started.startedAt)
		} else {
			point.statePoint.observeDecision(id)
		}
		point.statePoint.updateState()
		s.sendValues(asdu.CauseSpontaneous)
	}
	s.reply(request, asdu.CauseActivationTerm, state == StateSwitched)
}
