package operations

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestRequestWithoutOptionsKeepsItsStoredDigest(t *testing.T) {
	request := decision.Request{Action: "close tie", Rounds: 10, Deadline: 20 * time.Second}
	require.EqualValues(t, 0x5753c574ac31bf84, DigestRequest(&request, []fleet.StationID{1, 2}), "digest")
}
