package api

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

// This file serves the calls that a controller makes on its upgraded event connection. Each goes to the handler of the
// HTTP operation of the same name, after the same checks of scope and body.

// streamCall is one message from a controller. docs/reference/api.md has its format.
type streamCall struct {
	number                         uint64
	operation, decision, checkedAt string
	hasInterlock, isBrief          bool
	// data is valid until the next call is read.
	data []byte
	// refusal is the first defect of the message.
	refusal error
}

// callReply has a body or a refusal. It has neither after a brief call.
type callReply struct {
	number  uint64
	body    any
	refusal *errorResponse
}

// callReader reads the calls of one connection.
type callReader struct {
	*server
	lines *bufio.Scanner
	data  []byte

	votes      bodyDecoder[client.VoteRequest]
	results    bodyDecoder[client.ResultRequest]
	heartbeats bodyDecoder[client.Heartbeat]

	// jobs reaches the worker, if that is idle.
	jobs    chan func()
	replies chan callReply
	// pendingCount counts the calls whose reply the event stream has not yet taken from replies.
	pendingCount atomic.Int32
}

func (s *server) newCallReader(input io.Reader) *callReader {
	reader := &callReader{
		server: s, lines: bufio.NewScanner(input), jobs: make(chan func()), replies: make(chan callReply, 1),
		votes: newBodyDecoder[client.VoteRequest](s.schemas), results: newBodyDecoder[client.ResultRequest](s.schemas), heartbeats: newBodyDecoder[client.Heartbeat](s.schemas),
	}
	reader.lines.Buffer(nil, maxBodyBytes)
	return reader
}

// serveCalls returns the cause once the input has ended.
func (r *callReader) serveCalls(ctx context.Context) error {
	// A new goroutine would have to grow its stack to the engine's depth in every call.
	defer close(r.jobs)
	go func() {
		for job := range r.jobs {
			job()
		}
	}()
	for {
		call, err := r.readCall()
		if err != nil {
			return err
		}
		r.startCall(ctx, &call)
	}
}

// readCall returns only a call whose terminating empty line has arrived.
func (r *callReader) readCall() (call streamCall, _ error) {
	for seenFields := 0; r.lines.Scan(); {
		line := r.lines.Bytes()
		if len(line) == 0 && seenFields != 0 {
			return call, nil
		} else if len(line) > 0 {
			name, value, _ := bytes.Cut(line, []byte(":"))
			index := slices.IndexFunc(callFields, func(field string) bool { return field == string(name) })
			switch bit := 1 << (index + 1); {
			case index < 0:
				call.refusal = cmp.Or[error](call.refusal, decision.NewError(decision.CodeInvalid, "", "unknown field %.64q", name))
			case seenFields&bit != 0:
				call.refusal = cmp.Or[error](call.refusal, decision.NewError(decision.CodeInvalid, string(name), "is given twice"))
			default:
				call.refusal = cmp.Or(call.refusal, r.setField(&call, callFields[index], bytes.TrimPrefix(value, []byte(" "))))
			}
			seenFields |= 1 << (index + 1)
		}
	}
	return call, cmp.Or(r.lines.Err(), io.EOF)
}

var callFields = []string{"call", "operation", "decision", "checked_at", "interlock", "brief", "data"}

func (r *callReader) setField(call *streamCall, name string, value []byte) (err error) {
	switch name {
	case "call":
		call.number, err = strconv.ParseUint(string(value), 10, 64)
	case "operation":
		call.operation = string(value)
	case "decision":
		call.decision = string(value)
	case "checked_at":
		call.checkedAt = string(value)
	case "interlock":
		call.hasInterlock, err = strconv.ParseBool(string(value))
	case "brief":
		call.isBrief, err = strconv.ParseBool(string(value))
	case "data":
		r.data = append(r.data[:0], value...)
		call.data = r.data
	}
	if err != nil {
		return decision.NewError(decision.CodeInvalid, name, "invalid value %.64q", value)
	}
	return nil
}

// startCall answers what needs no engine at once, so that a stalled disk delays neither a heartbeat nor a reading of the clock.
func (r *callReader) startCall(ctx context.Context, call *streamCall) {
	var body any
	var handle func() (decision.View, error)
	interlock := InterlockInput{HasInterlock: call.hasInterlock}
	err := r.checkCall(ctx, call)
	switch {
	case err != nil:
	case call.operation == "heartbeat":
		input := heartbeatInput{InterlockInput: interlock}
		if input.Body, err = r.heartbeats.decodeBody(call.data); err == nil {
			_, err = r.answerHeartbeat(ctx, &input)
		}
		if err == nil {
			return
		}
	case call.operation == "clock":
		var reading *response[client.ClockReading]
		if reading, err = r.getClock(ctx, nil); err == nil {
			body = &reading.Body
		}
	case r.pendingCount.Load() >= client.MaxStreamCalls:
		err = decision.NewRetryError(decision.CodeBusy, "the limit of %d unanswered calls on one connection is reached", client.MaxStreamCalls)
	case call.operation == "get":
		input := &getInput{WaitInput: WaitInput{ID: call.decision}}
		handle = func() (decision.View, error) { return r.waitForView(ctx, input) }
	case call.operation == "vote":
		input := &voteInput{InterlockInput: interlock, CheckedAt: call.checkedAt, ID: call.decision}
		input.Body, err = r.votes.decodeBody(call.data)
		handle = func() (decision.View, error) { return r.saveVote(ctx, input) }
	case call.operation == "result":
		input := &resultInput{ID: call.decision}
		input.Body, err = r.results.decodeBody(call.data)
		handle = func() (decision.View, error) { return r.saveResult(ctx, input) }
	}
	r.pendingCount.Add(1)
	number, isBrief := call.number, call.isBrief
	if err != nil || handle == nil {
		r.queueReply(ctx, callReply{number: number, body: body}, err)
		return
	}
	job := func() {
		reply := callReply{number: number}
		view, err := handle()
		if err == nil && !isBrief {
			reply.body = new(r.views.convertView(&view))
		}
		r.queueReply(ctx, reply, err)
	}
	select {
	case r.jobs <- job:
	default:
		go job()
	}
}

var streamOperations = []string{"vote", "result", "heartbeat", "clock", "get"}

func (r *callReader) checkCall(ctx context.Context, call *streamCall) error {
	switch {
	case call.refusal != nil:
		return call.refusal
	case !slices.Contains(streamOperations, call.operation):
		return decision.NewError(decision.CodeInvalid, "operation", "%.64q is not one of %v", call.operation, streamOperations)
	case ctx.Err() != nil: // The token may have been revoked since the call arrived.
		return ctx.Err()
	default:
		return r.requireScope(ctx, scopeByOperation[call.operation], call.operation)
	}
}

func (r *callReader) queueReply(ctx context.Context, reply callReply, err error) {
	if err != nil {
		reply.refusal = r.describeError(err)
	}
	select {
	case r.replies <- reply:
	case <-ctx.Done():
	}
}

// encodeReply takes a reply from the channel replies.
func (r *callReader) encodeReply(buffer *bytes.Buffer, reply callReply) error {
	r.pendingCount.Add(-1)
	buffer.WriteString("reply: ")
	buffer.Write(strconv.AppendUint(buffer.AvailableBuffer(), reply.number, 10))
	buffer.WriteByte('\n')
	var err error
	if reply.refusal != nil {
		buffer.WriteString("error: ")
		err = json.NewEncoder(buffer).Encode(reply.refusal)
	} else if reply.body != nil {
		buffer.WriteString("data: ")
		err = json.NewEncoder(buffer).Encode(reply.body)
	}
	buffer.WriteByte('\n')
	return err
}
