package live

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/pelham-grid/gonogo/client"
)

// Client calls the Server of a testbed. Calls that change something return a line that describes it.
type Client struct{ endpoint endpoint }

// NewClient finds the server of the testbed in directory.
func NewClient(directory string) (*Client, error) {
	content, err := os.ReadFile(filepath.Join(directory, controlFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("no gonogo fleet up or gonogo proxy is running in %s", directory)
	} else if err != nil {
		return nil, err
	}
	c := new(Client)
	return c, json.Unmarshal(content, &c.endpoint)
}

// AddFault applies a network fault.
func (c *Client) AddFault(ctx context.Context, request FaultRequest) (string, error) {
	return sendCall[string](ctx, c, "add-fault", request)
}

// Heal removes network faults.
func (c *Client) Heal(ctx context.Context, request HealRequest) (string, error) {
	return sendCall[string](ctx, c, "heal", request)
}

// GetNetworkStatus returns the drop counts and the faults in force.
func (c *Client) GetNetworkStatus(ctx context.Context) (NetworkStatus, error) {
	return sendCall[NetworkStatus](ctx, c, "network", struct{}{})
}

// KillStation sends SIGKILL to a station.
func (c *Client) KillStation(ctx context.Context, name string) (string, error) {
	return sendCall[string](ctx, c, "kill", stationRequest{name})
}

// RestartStation starts a station that was killed or drained, and waits until it serves its API.
func (c *Client) RestartStation(ctx context.Context, name string) (string, error) {
	return sendCall[string](ctx, c, "restart", stationRequest{name})
}

func sendCall[Response any](ctx context.Context, c *Client, name string, request any) (response Response, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return response, err
	}
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, c.endpoint.URL+"/testbed/"+name, bytes.NewReader(body))
	if err != nil {
		return response, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.endpoint.Token)
	answer, err := (&http.Client{Timeout: 2 * requestTimeout}).Do(httpRequest)
	if err != nil {
		return response, fmt.Errorf("the testbed does not answer: %w", err)
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		refusal := client.Error{Message: answer.Status}
		_ = json.NewDecoder(io.LimitReader(answer.Body, maxRequestBytes)).Decode(&refusal) // The status is the fallback.
		return response, errors.New(refusal.Message)
	}
	return response, json.NewDecoder(answer.Body).Decode(&response)
}
