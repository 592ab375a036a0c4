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
// The one assumption is that a unit answers in order.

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
	// seemLost means that the last request got one prompt frame and no other, as it would if they were lost.
	seemLost bool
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

// readResponse returns the response to sent, which has just been written with the ID transaction. A frame that also fits an earlier
// request is followed by a wait of quietTime for another, and onAmbiguous precedes that wait.
func (o *openRequests) readResponse(socket net.Conn, sent message, transaction uint16, quietTime time.Duration, onAmbiguous func()) (frame, error) {
	sentAt, seemedLost := time.Now(), o.seemLost
	if sentAt.After(o.expiresAt) {
		o.messages = nil
	}
	o.messages, o.seemLost = append(o.messages[max(len(o.messages)+1-maxOpenRequestCount, 0):], sent), false
	defer func() { o.expiresAt = time.Now().Add(maxResponseDelay) }()
	// candidate is the last frame that fitted both sent and an earlier request.
	var candidate, ignored frame
	var candidateErr error
	for frameCount := 0; ; frameCount++ {
		received, err := readFrame(socket)
		if candidate.function != 0 && (errors.Is(err, os.ErrDeadlineExceeded) || isClosedByServer(err)) {
			// A unit that is slow every time can give one prompt frame by chance, but not two in a row.
			if o.seemLost = frameCount == 1 && candidate.receivedAt.Sub(sentAt) <= quietTime; o.seemLost && seemedLost {
				o.messages, o.seemLost, candidateErr = nil, false, nil
			}
			return candidate, cmp.Or(socket.SetReadDeadline(time.Time{}), candidateErr)
		}
		if err != nil && ignored.function != 0 {
			return frame{}, fmt.Errorf("%w: %w", &misfitError{ignored}, err)
		} else if err != nil {
			return frame{}, err
		}
		sources, ownIndex := o.listSources(received), len(o.messages)-1
		switch {
		case received.transaction != transaction || len(sources) == 0:
			ignored = received
			continue
		case sources[0] == ownIndex:
			o.messages = nil
			return received, socket.SetReadDeadline(time.Time{})
		case slices.Contains(sources, ownIndex):
			// The response to an identical request has the right meaning, and the wait replaces it by a later one.
			if candidate, candidateErr = received, nil; slices.ContainsFunc(sources, func(index int) bool { return o.messages[index] != sent }) {
				candidateErr = errAmbiguousResponse
			}
			onAmbiguous()
			if err := socket.SetReadDeadline(time.Now().Add(quietTime)); err != nil {
				return frame{}, err
			}
		}
		o.messages = o.messages[sources[0]+1:]
	}
}
