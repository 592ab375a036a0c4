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
// For a unit that has no such read, silence stands in for it, which a unit with very uneven response times can defeat.

const (
	// maxResponseDelay is how long after the last unanswered request to a unit a response to any of them is expected.
	maxResponseDelay = 5 * time.Second
	// minSilenceCount exceeds 1, since a unit that is slow every time can give one prompt frame by chance.
	minSilenceCount = 2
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
	// silenceCount is how often a request has got one prompt frame, and none has been sent or received for the quietTime after it,
	// as if they were lost. quietUntil, unless zero, is the end of such a time that has yet to be counted.
	silenceCount int
	quietUntil   time.Time
	// answeredReads has the last read of each shape that the unit has answered.
	answeredReads []message
}

// findBarrier returns a read whose response closes every open request that has the shape of next, if there are any.
func (o *openRequests) findBarrier(next message) (barrier message, isFound bool) {
	o.countSilence()
	for index, open := range slices.Backward(o.messages) {
		if open.hasSameShape(next) {
			for _, read := range o.answeredReads {
				if !slices.ContainsFunc(o.messages[:index+1], read.hasSameShape) {
					return read, true
				}
			}
			break
		}
	}
	return message{}, false
}

// countSilence forgets the open requests, and reports that, once they have expired or shown minSilenceCount silences.
func (o *openRequests) countSilence() (areLost bool) {
	if !o.quietUntil.IsZero() && !time.Now().Before(o.quietUntil) {
		o.silenceCount++
	}
	if o.quietUntil, areLost = (time.Time{}), o.silenceCount >= minSilenceCount || time.Now().After(o.expiresAt); areLost {
		o.messages, o.silenceCount = nil, 0
	}
	return areLost
}

// responseWait says how long to wait for a further frame, after one that fits both the present request and an earlier one.
type responseWait struct {
	quietTime time.Duration
	// acceptsRepeat skips the wait if those requests are identical, so that the frame has the right meaning and is at worst older.
	// Without it, such a frame is waited out only right after an unanswered request, when it may be much older.
	acceptsRepeat bool
	// onStart precedes the wait.
	onStart func()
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
	o.countSilence()
	sentAt, silenceCount, acceptsRepeat := time.Now(), o.silenceCount, wait.acceptsRepeat || !o.wasUnanswered
	o.wasUnanswered = true
	o.messages, o.silenceCount = append(o.messages[max(len(o.messages)+1-maxOpenRequestCount, 0):], sent), 0
	defer func() { o.expiresAt = time.Now().Add(maxResponseDelay) }()
	// candidate is the last frame that fitted both sent and an earlier request.
	var candidate, ignored frame
	var candidateErr error
	for {
		received, err := readFrame(socket)
		if candidate.function != 0 && (errors.Is(err, os.ErrDeadlineExceeded) || isClosedByServer(err)) {
			if o.expiresAt = time.Now().Add(maxResponseDelay); o.countSilence() {
				candidateErr = nil
			}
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
		// A gateway sends these exceptions by itself, so they close no request that has reached the unit.
		switch code := getException(received.getError()); {
		case code == exceptionTargetSilent && slices.Contains(sources, ownIndex):
			return received, socket.SetReadDeadline(time.Time{})
		case (code == exceptionBusy || code == exceptionPathUnavailable) && sources[0] == ownIndex:
			o.messages = o.messages[:ownIndex]
			return received, socket.SetReadDeadline(time.Time{})
		}
		isRepeat := !slices.ContainsFunc(sources, func(index int) bool { return o.messages[index] != sent })
		o.messages, o.silenceCount, o.quietUntil = o.messages[sources[0]+1:], 0, time.Time{}
		if !slices.Contains(sources, ownIndex) {
			silenceCount = 0
			continue
		}
		if o.wasUnanswered = false; sources[0] == ownIndex {
			if !sent.isWrite() {
				o.answeredReads = append(slices.DeleteFunc(o.answeredReads, sent.hasSameShape), sent)
			}
			return received, socket.SetReadDeadline(time.Time{})
		}
		if candidate.function == 0 && received.receivedAt.Sub(sentAt) <= wait.quietTime {
			o.silenceCount, o.quietUntil = silenceCount, received.receivedAt.Add(wait.quietTime)
		}
		if isRepeat && acceptsRepeat {
			return received, socket.SetReadDeadline(time.Time{})
		}
		if candidate, candidateErr = received, nil; !isRepeat {
			candidateErr = errAmbiguousResponse
		}
		wait.onStart()
		if err := socket.SetReadDeadline(received.receivedAt.Add(wait.quietTime)); err != nil {
			return frame{}, err
		}
	}
}
