package feed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func TestTwoMembersReportANote(t *testing.T) {
	t.Parallel()
	members := []fleet.StationID{3, 5, 8, 9}
	for _, initiator := range members {
		for _, refuser := range members {
			view := decision.View{
				Spec:   decision.Spec{ID: decision.NewID(time.Unix(1e9, 0), initiator, [decision.IDRandomBytes]byte{}), Members: members},
				Status: decision.StatusNoGo, Note: "crew on the line", HeldUpBy: []fleet.StationID{refuser},
			}
			var copyCount int
			for _, member := range members {
				if newViewEntry(&view, member).Note == view.Note {
					copyCount++
				}
			}
			require.Equal(t, 2, copyCount, fmt.Sprint("copies with initiator ", initiator, " and a NO of ", refuser))
		}
	}
}
