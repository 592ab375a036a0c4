package api

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/rawio"
)

// streamOutput is where an event stream writes.
type streamOutput interface {
	// writeBy hands data to the kernel, or fails once deadline has passed.
	writeBy(deadline time.Time, data []byte) error
}

// responseOutput is the body of an ordinary response.
type responseOutput struct{ writer http.ResponseWriter }

func startResponseOutput(writer http.ResponseWriter) responseOutput {
	writer.Header().Set("Content-Type", "text/event-stream")
	writer.Header().Set("Cache-Control", "no-store, no-transform")
	writer.Header().Set("X-Accel-Buffering", "no") // By default nginx holds a response back until its buffer is full.
	writer.Header().Set("Connection", "close")     // TCP_USER_TIMEOUT must not outlive the stream.
	return responseOutput{writer}
}

func (o responseOutput) writeBy(deadline time.Time, data []byte) error {
	controller := http.NewResponseController(o.writer)
	if err := controller.SetWriteDeadline(deadline); err != nil {
		return err
	}
	if _, err := o.writer.Write(data); err != nil {
		return err
	}
	return controller.Flush()
}

// upgradedConnection has switched to client.StreamProtocol.
type upgradedConnection struct {
	net.Conn
	// input starts with what the HTTP server has read beyond the request.
	input io.Reader
}

const upgradeResponse = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: " + client.StreamProtocol + "\r\n\r\n"

// isUpgradeRequested follows RFC 9110, section 7.8.
func isUpgradeRequested(request *http.Request) bool {
	hasToken := func(header, token string) bool {
		return slices.ContainsFunc(strings.Split(strings.Join(request.Header.Values(header), ","), ","), func(element string) bool {
			return strings.EqualFold(strings.TrimSpace(element), token)
		})
	}
	return request.ProtoAtLeast(1, 1) && hasToken("Connection", "upgrade") && hasToken("Upgrade", client.StreamProtocol)
}

// upgradeConnection takes the connection from the HTTP server, and closes it when ctx ends.
func upgradeConnection(ctx context.Context, writer http.ResponseWriter) (upgradedConnection, error) {
	connection, buffers, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		return upgradedConnection{}, err
	}
	tracked := getTrackedConnection(connection)
	context.AfterFunc(ctx, func() { tracked.Close() })
	if connection == tracked {
		connection = tracked.Conn // rawio needs the socket.
	}
	wrapped := rawio.WrapConnection(connection)
	upgraded := upgradedConnection{wrapped, io.MultiReader(copyBuffered(buffers.Reader), wrapped)}
	return upgraded, upgraded.writeBy(time.Now().Add(streamWriteTimeout), []byte(upgradeResponse))
}

func copyBuffered(reader *bufio.Reader) io.Reader {
	buffered, _ := reader.Peek(reader.Buffered()) // It cannot fail for that length.
	return bytes.NewReader(bytes.Clone(buffered))
}

func (c upgradedConnection) writeBy(deadline time.Time, data []byte) error {
	if err := c.SetWriteDeadline(deadline); err != nil {
		return err
	}
	_, err := c.Write(data)
	return err
}
