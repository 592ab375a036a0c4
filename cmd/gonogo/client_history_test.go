package main

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/api/apitest"
	"github.com/pelham-grid/gonogo/internal/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestListWarnsOnceOfALossThatALaterPageFinds(t *testing.T) {
	const message = "a damaged block was dropped"
	station := startScriptedStation(t)
	for index := range 2001 {
		station.Store(apitest.NewView(time.Now().Add(-time.Duration(index)*time.Second), 1, decision.StatusNoGo))
	}
	station.Stop()
	var pageCount atomic.Int64
	station.CheckHistory = func(_, _ decision.ID) error {
		if pageCount.Add(1) == 1 {
			return nil
		}
		return decision.NewError(decision.CodeUnavailable, "", message)
	}
	station.Serve()
	output := requireCommand(t, 0, "", "list", "--limit", "5000")
	require.Equal(t, "warning count", strings.Count(output, message), 1)
}
