package modbus

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"
)

// A serial frame has no transaction ID, so a simple gateway gives a late response the ID of the latest request, on the latest connection.
// A read's response has no address either. So a frame counts for a request only if no unanswered, different request can have caused it.
// A unit is assumed to answer in order, so the response to a barrier, which is a read of another shape, closes all earlier requests.
// Without a barrier, a read is repeated until all open requests are identical. No silence shorter than maxResponseDelay closes a request.

const (
	// maxResponseDelay is how long after the last unanswered request to a unit a response to any of them is expected.
	maxResponseDelay = 5 * time.Second
	// maxOpenRequestCount bounds the requests that are remembered for a dead unit.
	maxOpenRequestCount = 32
)

var errAmbiguousResponse = errors.New("the response may be that to an earlier request")

// misfitError has the last frame that arrived in place of a response.
type misfitError struct{ frame }

func (e *misfitError) Error() string {
	return fmt.Sprintf("the response does not fit the request (unit %d, function %d, data % x)", e.unit, e.function, e.data)
}

// openRequests holds the requests to one unit whose responses may yet arrive, oldest first.
type openRequests struct {
	messages []message
	// expiresAt is when they count as lost.
	expiresAt time.Time
	// wasUnanswered means that the last request got no frame that fitted it.
	wasUnanswered bool
	// barriers has the configured reads of the unit's status, followed by the last read of each shape that it has answered.
	barriers []message
}

// findBarrier returns a read whose response closes every open request that has the shape of next, if there are any.
func (o *openRequests) findBarrier(next message) (barrier message, isFound bool) {
	o.discardIfExpired()
	for index, open := range slices.Backward(o.messages) {
		if open.hasSameShape(next) {
			for _, read := range slices.Backward(o.barriers) {
				if !slices.ContainsFunc(o.messages[:index+1], read.hasSameShape) {
					return read, true
				}
			}
			break
		}
	}
	return message{}, false
}

func (o *openRequests) discardIfExpired() {
	if time.Now().After(o.expiresAt) {
		o.messages = nil
	}
}

// responseWait says what follows a frame that fits both the present request and an earlier one.
type responseWait struct {
	// quietTime is the wait for a further frame, which applies only right after an unanswered request.
	quietTime time.Duration
	// acceptsRepeat skips the wait if those requests are identical, so that the frame has the right meaning and is at worst older.
	acceptsRepeat bool
	// onStart precedes the wait.
	onStart func()
	// isCommand rejects such a refusal as ambiguous, since the repeat of a command that was not refused would execute it twice.
	isCommand bool
}

// listSources returns the indexes of the requests that can have caused f.
func (o *openRequests) listSources(f frame) (indexes []int) {
	for _, fits := range []func(message, frame) bool{message.isExactResponse, message.isEcho} {
		for index, sent := range o.messages {
			if fits(sent, f) {
				indexes = append(indexes, index)
			}
		}
		if len(indexes) > 0 {
			break
		}
	}
	return indexes
}

// readResponse returns the response to sent, which has just been written with the ID transaction.
func (o *openRequests) readResponse(socket net.Conn, sent message, transaction uint16, wait responseWait) (frame, error) {
	o.discardIfExpired()
	followsUnanswered := o.wasUnanswered
	o.wasUnanswered = true
	o.messages = append(o.messages[max(len(o.messages)+1-maxOpenRequestCount, 0):], sent)
	defer func() { o.expiresAt = time.Now().Add(maxResponseDelay) }()
	// candidate is the last frame that fitted both sent and an earlier request.
	var candidate, ignored frame
	var candidateErr error
	for {
		received, err := readFrame(socket)
		if candidate.function != 0 && (errors.Is(err, os.ErrDeadlineExceeded) || isClosedByServer(err)) {
			return candidate, cmp.Or(socket.SetReadDeadline(time.Time{}), candidateErr)
		}
		if err != nil && ignored.function != 0 {
			return frame{}, fmt.Errorf("%w: %w", &misfitError{ignored}, err)
		} else if err != nil {
			return frame{}, err
		}
		sources, ownIndex := o.listSources(received), len(o.messages)-1
		if received.transaction != transaction || len(sources) == 0 {
			ignored = received
			continue
		}
		isOwnPossible, isOwn := slices.Contains(sources, ownIndex), sources[0] == ownIndex
		// Only the unit's own responses are in order, so a gateway's exception closes no request that has reached the unit.
		if refusal := received.getError(); !isResponseOfUnit(refusal) {
			switch code := getException(refusal); {
			case !isOwnPossible:
				continue
			case !isOwn && wait.isCommand:
				return received, cmp.Or(socket.SetReadDeadline(time.Time{}), errAmbiguousResponse)
			case isOwn && (code == exceptionBusy || code == exceptionPathUnavailable):
				o.messages = o.messages[:ownIndex]
			}
			return received, socket.SetReadDeadline(time.Time{})
		}
		isRepeat := !slices.ContainsFunc(sources, func(index int) bool { return o.messages[index] != sent })
		if o.messages = o.messages[sources[0]+1:]; !isOwnPossible {
			continue
		}
		if o.wasUnanswered = false; isOwn && !sent.isWrite() {
			o.barriers = append(slices.DeleteFunc(o.barriers, sent.hasSameShape), sent)
		}
		if candidate, candidateErr = received, nil; !isRepeat {
			candidateErr = errAmbiguousResponse
		}
		if isOwn || !followsUnanswered || isRepeat && wait.acceptsRepeat {
			return candidate, cmp.Or(socket.SetReadDeadline(time.Time{}), candidateErr)
		}
		wait.onStart()
		if err := socket.SetReadDeadline(received.receivedAt.Add(wait.quietTime)); err != nil {
			return frame{}, err
		}
	}
}
