package client

import (
	"context"
	"time"
)

// maxWaitPerRequest is well below the read timeout of a reverse proxy, which is 60 s by default in nginx.
const maxWaitPerRequest = 20 * time.Second

// fetchUntilDone divides wait among requests of at most maxWaitPerRequest, and returns the first response that isDone, or the last.
// Like the station, it also waits for a decision that is not found. waitFor may be empty.
func fetchUntilDone[T any](ctx context.Context, c *Client, path, waitFor string, wait time.Duration, isDone func(T) bool) (T, error) {
	if wait <= 0 || wait > MaxWait {
		return fetch[T](ctx, c, newWaitingCall(path, wait)) // The station refuses a wait above MaxWait.
	}
	for {
		request := newWaitingCall(path, min(wait, maxWaitPerRequest))
		setUnlessEmpty(request.query, "wait_for", waitFor)
		response, err := fetch[T](ctx, c, request)
		shouldRepeat := err == nil && !isDone(response) || GetErrorCode(err) == CodeNotFound
		if wait -= request.wait; wait == 0 || !shouldRepeat {
			return response, err
		}
	}
}
