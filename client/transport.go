package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"time"
)

const (
	// responseTimeout bounds one attempt, beyond any wait that the request asks for.
	responseTimeout  = 15 * time.Second
	maxResponseBytes = 16 << 20
	firstRetryDelay  = 50 * time.Millisecond
	maxAttempts      = 4
	maxRedirects     = 10
	keyUseHeader     = "Gonogo-Key-Use"
)

var errForeignResponse = errors.New("without a gonogo error body")

// call is one API request. Every operation is idempotent, so any call can be retried.
type call struct {
	method, path string
	query        url.Values
	header       http.Header
	body         any
	wait         time.Duration
	// transferTime is allowed for a long body, beyond responseTimeout.
	transferTime time.Duration
	// operation, unless empty, lets the call use an upgraded event connection. decisionID is then the one in path.
	operation, decisionID string
}

// doJSON performs request, retrying transport errors, and decodes the response unless that is nil. uncertain reports
// whether a failed attempt may have taken effect.
func (c *Client) doJSON(ctx context.Context, request call, response any) (uncertain bool, err error) {
	if channel := c.channel.Load(); channel != nil && request.operation != "" {
		if err := channel.makeCall(ctx, request, c.hasInterlocks.Load(), response); !errors.Is(err, errNoStreamReply) {
			return err != nil && mayHaveTakenEffect(err), err
		}
	}
	if response == nil {
		response = &struct{}{}
	}
	delay, startedAt := firstRetryDelay, time.Now()
	for attempt := 1; ; attempt++ {
		if err = c.attemptJSON(ctx, request, response); err == nil {
			return false, nil
		}
		if uncertain = uncertain || mayHaveTakenEffect(err); uncertain {
			request.header.Del(keyUseHeader)
		}
		if !isRetryable(err) || attempt == maxAttempts || IsTimeout(err) && time.Since(startedAt) >= responseTimeout || sleep(ctx, delay) != nil {
			return uncertain, err
		}
		delay *= 3
	}
}

func (c *Client) attemptJSON(ctx context.Context, request call, response any) error {
	ctx, cancel := context.WithTimeout(ctx, responseTimeout+request.wait+request.transferTime)
	defer cancel()
	if request.wait > 0 {
		ctx, cancel = c.watchStation(ctx)
		defer cancel()
	}
	httpResponse, err := c.send(ctx, request)
	if err != nil {
		return err
	}
	defer httpResponse.Body.Close()
	if err := readJSON(httpResponse.Body, response); err != nil {
		return &TransportError{err}
	}
	return nil
}

// send returns a successful response.
func (c *Client) send(ctx context.Context, request call) (*http.Response, error) {
	payload, isCSV := request.body.(csvBody)
	if request.body != nil && !isCSV {
		var err error
		if payload, err = json.Marshal(request.body); err != nil {
			return nil, &Error{Code: CodeInvalid, Message: err.Error()}
		}
	}
	target := c.baseURL + request.path
	if len(request.query) > 0 {
		target += "?" + request.query.Encode()
	}
	httpRequest, err := http.NewRequestWithContext(ctx, request.method, target, bytes.NewReader(payload))
	if err != nil {
		return nil, &Error{Code: CodeInvalid, Message: err.Error()}
	}
	maps.Copy(httpRequest.Header, request.header)
	if isCSV {
		httpRequest.Header.Set("Content-Type", "text/csv")
	} else if payload != nil {
		httpRequest.Header.Set("Content-Type", "application/json")
	}
	if c.hasInterlocks.Load() {
		httpRequest.Header.Set(interlockHeader, "true")
	}
	if c.hasRechecks.Load() {
		httpRequest.Header.Set(recheckHeader, "true")
	}
	if c.token != "" {
		httpRequest.Header.Set("Authorization", "Bearer "+c.token)
	}
	response, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return nil, &TransportError{err}
	}
	if response.StatusCode/100 == 2 || response.StatusCode == http.StatusSwitchingProtocols && request.header.Get("Upgrade") != "" {
		return response, nil
	}
	defer response.Body.Close()
	if location := response.Header.Get("Location"); location != "" {
		return nil, &TransportError{fmt.Errorf("%s answered %q, and following that to %.200q would change the method or drop TLS", c.baseURL, response.Status, location)}
	}
	var apiError Error
	if readJSON(response.Body, &apiError) != nil || apiError.Code == "" {
		return nil, &TransportError{fmt.Errorf("%s answered %q %w", c.baseURL, response.Status, errForeignResponse)}
	}
	return nil, &apiError
}

// checkRedirect refuses to turn a write into a GET, whose success would be taken for that of the write, or to leave TLS.
func checkRedirect(next *http.Request, previous []*http.Request) error {
	if last := previous[len(previous)-1]; next.Method != last.Method || last.URL.Scheme == "https" && next.URL.Scheme != "https" {
		return http.ErrUseLastResponse
	}
	if len(previous) >= maxRedirects {
		return fmt.Errorf("stopped after %d redirects", maxRedirects)
	}
	return nil
}

// readJSON reads body to its end, which lets the connection be reused.
func readJSON(body io.Reader, value any) error {
	data, err := io.ReadAll(io.LimitReader(body, maxResponseBytes))
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

// isRetryable is false if the station has let a request time out, since each repeat would wait as long.
func isRetryable(err error) bool {
	return errors.As(err, new(*TransportError)) && !isCertificateError(err) && !isResponseTimeout(err)
}

func isDialError(err error) bool {
	var opError *net.OpError
	return errors.As(err, &opError) && opError.Op == "dial"
}

func isCertificateError(err error) bool {
	return errors.As(err, new(*tls.CertificateVerificationError))
}

func mayHaveTakenEffect(err error) bool {
	return !isRefusal(err) && !isDialError(err) && !isCertificateError(err)
}

func sleep(ctx context.Context, duration time.Duration) error {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
