package engine

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
)

func TestFullRefusalLogStillCoversTheRefusalsThatItDropped(t *testing.T) {
	buildSpec := func(index int) *decision.Spec {
		return &decision.Spec{ID: decision.NewID(time.Time{}, 1, decision.DeriveIDSuffix(fmt.Sprint(index), [decision.IDRandomBytes]byte{}))}
	}
	var log refusalLog
	for index := range maxLoggedRefusals {
		log.addRefusal(clock.Now{Mono: time.Duration(index+1) * time.Second}, buildSpec(index))
	}
	require.Equal(t, maxLoggedRefusals, len(log.lastRefusalAt), "number of tags")
	const last = maxLoggedRefusals - 1
	require.True(t, log.mayHaveRefused(buildSpec(0), 0), "dropped refusal")
	require.True(t, log.mayHaveRefused(buildSpec(last), last*time.Second), "decision from before its refusal")
	require.False(t, log.mayHaveRefused(buildSpec(last), (last+1)*time.Second), "decision from after its refusal")
	require.False(t, log.mayHaveRefused(buildSpec(-1), last*time.Second), "recent decision with another key")
}
