package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/require"
)

func TestFullRefusalLogStillCoversTheRefusalsThatItDropped(t *testing.T) {
	buildSpec := func(index int) *decision.Spec {
		return &decision.Spec{ID: decision.NewID(time.Time{}, 1, decision.DeriveIDSuffix(fmt.Sprint(index), [decision.IDRandomBytes]byte{}))}
	}
	var log refusalLog
	for index := range maxLoggedRefusals {
		log.addRefusal(clock.Now{Mono: time.Duration(index+1) * time.Second}, buildSpec(index))
	}
	require.Equal(t, "number of tags", len(log.lastRefusalAt), maxLoggedRefusals)
	const last = maxLoggedRefusals - 1
	require.Equal(t, "dropped refusal", log.mayHaveRefused(buildSpec(0), 0), true)
	require.Equal(t, "decision from before its refusal", log.mayHaveRefused(buildSpec(last), last*time.Second), true)
	require.Equal(t, "decision from after its refusal", log.mayHaveRefused(buildSpec(last), (last+1)*time.Second), false)
	require.Equal(t, "recent decision with another key", log.mayHaveRefused(buildSpec(-1), last*time.Second), false)
}
