package client

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"
)

const maxMessageBytes = 1 << 20

// sseMessage is one Server-Sent Events message. A keepalive has no data.
type sseMessage struct {
	cursor, eventType string
	// elapsed is the station's monotonic time from the start of the stream to this message, or zero.
	elapsed time.Duration
	// start is set in a stream's first message.
	start *ClockReading
	data  []byte
	// isReply marks the answer to the call with callNumber, which has failed if refusal is set.
	isReply    bool
	callNumber uint64
	refusal    *Error
	receivedAt time.Time
}

type sseReader struct {
	lines *bufio.Scanner
}

func newSSEReader(input io.Reader) *sseReader {
	lines := bufio.NewScanner(input)
	lines.Buffer(nil, maxMessageBytes)
	lines.Split(func(data []byte, _ bool) (int, []byte, error) { return bufio.ScanLines(data, false) }) // Drops an unterminated line.
	return &sseReader{lines: lines}
}

// readMessage returns only messages whose terminating empty line has arrived, so a cut connection
// never yields a partial event or advances the cursor past one.
func (r *sseReader) readMessage() (sseMessage, error) {
	var message sseMessage
	for r.lines.Scan() {
		line := r.lines.Bytes()
		if len(line) == 0 {
			message.receivedAt = time.Now()
			return message, nil
		}
		name, value, _ := bytes.Cut(line, []byte(":"))
		value = bytes.TrimPrefix(value, []byte(" "))
		switch string(name) {
		case "id":
			message.cursor = string(value)
		case "event":
			message.eventType = string(value)
		case "elapsed":
			var err error
			if message.elapsed, err = time.ParseDuration(string(value)); err != nil {
				return sseMessage{}, err
			}
		case "start":
			if err := json.Unmarshal(value, &message.start); err != nil {
				return sseMessage{}, err
			}
		case "reply":
			var err error
			if message.callNumber, err = strconv.ParseUint(string(value), 10, 64); err != nil {
				return sseMessage{}, err
			}
			message.isReply = true
		case "error":
			if err := json.Unmarshal(value, &message.refusal); err != nil {
				return sseMessage{}, err
			}
		case "data":
			if len(message.data)+len(value) >= maxMessageBytes {
				return sseMessage{}, fmt.Errorf("event exceeds %d bytes", maxMessageBytes)
			}
			message.data = append(append(slices.Grow(message.data, len(value)+1), value...), '\n')
		}
	}
	if err := r.lines.Err(); err != nil {
		return sseMessage{}, err
	}
	return sseMessage{}, io.ErrUnexpectedEOF
}
