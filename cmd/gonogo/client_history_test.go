package main

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/server/api/apitest"
)

func TestListWarnsOnceOfALossThatALaterPageFinds(t *testing.T) {
	const message = "a damaged block was dropped"
	station := startScriptedStation(t)
	for index := range 2001 {
		station.Store(apitest.NewView(time.Now().Add(-time.Duration(index)*time.Second), 1, decision.StatusNoGo))
	}
	var pageCount atomic.Int64
	check := func() error {
		if pageCount.Add(1) == 1 {
			return nil
		}
		return decision.NewError(decision.CodeUnavailable, "", message)
	}
	station.Update(func(script *apitest.Script) { script.CheckHistory = check })
	output := requireCommand(t, 0, "", "list", "--limit", "5000")
	require.Equal(t, 1, strings.Count(output, message), "warning count")
}

func TestEmptyListNamesItsDefaultRange(t *testing.T) {
	station := startScriptedStation(t)
	station.Store(apitest.NewView(time.Now().Add(-2*time.Hour), 1, decision.StatusNoGo))
	requireCommand(t, 0, "only the last 1h was listed", "list")
	require.NotContains(t, requireCommand(t, 0, "", "list", "--since", "90m"), "only the last")
}
