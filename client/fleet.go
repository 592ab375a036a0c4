package client

import (
	"context"
	"io"
	"net/http"
	"time"
)

const (
	maxFleetFileBytes = 64 << 20
	// fleetTransferTimeout lets the file of 100,000 stations cross a link of 1 Mbit/s.
	fleetTransferTimeout = 3 * time.Minute
)

// Publication identifies the fleet file that a control centre has in use.
type Publication struct {
	Serial        uint64 `json:"serial"`
	FleetRevision string `json:"fleet_revision" doc:"A station that has applied the file reports this as its fleet_revision."`
}

// CentreState is what a control centre knows of another one.
type CentreState struct {
	Name          string `json:"name"`
	FleetRevision string `json:"fleet_revision,omitempty" doc:"As last compared. Absent if that centre has no publishing.signers, or has not answered since this one's start."`
}

// GetFleetFile returns the fleet file in use. Only a control centre answers it.
func (c *Client) GetFleetFile(ctx context.Context) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, fleetTransferTimeout)
	defer cancel()
	response, err := c.send(ctx, call{method: http.MethodGet, path: "/v1/fleet"})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxFleetFileBytes))
	if err != nil {
		return nil, &TransportError{err}
	}
	return content, nil
}

// PublishFleetFile hands a signed fleet file to a control centre, which spreads it to every station. It returns once the
// file is on the centre's disk, and may be repeated. The error is CodeConflict if the file does not follow the centre's.
func (c *Client) PublishFleetFile(ctx context.Context, content []byte) (Publication, error) {
	return fetch[Publication](ctx, c, call{method: http.MethodPut, path: "/v1/fleet", body: csvBody(content), transferTime: fleetTransferTimeout})
}

// csvBody is the body of a call that is sent as it is.
type csvBody []byte
