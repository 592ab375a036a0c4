package centre

import (
	"errors"
	"testing"
	"time"

	"github.com/pelham-grid/gonogo/internal/require"
)

func TestKnownIssueCentreMissesDecisionOfBackwardTimeStep(t *testing.T) {
	d := newDeliveryTest(t, 1, 0)
	d.runFor(time.Minute)
	d.stopCentre()
	record := d.saveRecordDuringBackwardStep()
	d.restartStation()
	d.startCentre()
	d.runFor(5 * time.Minute)
	var violation error
	if !d.isStored(record) {
		violation = errors.New("the centre lacks a completed decision that the station holds")
	}
	require.KnownIssue(t, violation)
}
