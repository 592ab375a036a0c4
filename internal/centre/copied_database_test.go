package centre

import (
	"os"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// The files are real, since an in-memory file system has no inodes. The station stationID reports, and partnerID is silent unless a step names it.
func TestCopiedDatabaseIsRefilledUnlessReceiptsShowThatItIsCurrent(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for script, expectsRefill := range map[string]bool{
		"reopen restart":                         false,
		"copy restart":                           true,
		"copy reopen restart":                    true,
		"copy restart reopen":                    true,
		"copy wait restart":                      true,
		"copy report":                            false,
		"copy report restart":                    false,
		"copy report reopen restart":             true,
		"copy report wait report reopen restart": false,
		"copy restart partner reopen restart":    false,
		"copy restart partner copy restart":      true,
	} {
		t.Run(script, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				directory, receipts := t.TempDir(), map[fleet.StationID]feed.Receipt{}
				db, err := database.Open(database.Options{Directory: directory})
				require.NoError(t, err)
				defer func() { require.NoError(t, db.Close()) }()
				require.NoError(t, db.SaveNames(time.Now(), newTestFleet(t)))
				sendReport := func(station fleet.StationID) {
					_, _, err := SaveReports(db, time.Now(), []ReceivedReport{{From: station, Report: &feed.Report{Receipt: receipts[station]}}})
					require.NoError(t, err)
					receipts[station] = db.ListStations()[station].Receipt
				}
				for command := range strings.FieldsSeq("report partner " + script) {
					switch command {
					case "reopen", "copy":
						require.NoError(t, db.Close())
						if original := directory; command == "copy" {
							directory = t.TempDir()
							require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
						}
						db, err = database.Open(database.Options{Directory: directory})
						require.NoError(t, err)
					case "restart":
						delete(receipts, stationID)
						sendReport(stationID)
					case "report", "partner":
						// The second report has a receipt of this run, and ends a refill.
						for range 2 {
							sendReport(map[string]fleet.StationID{"report": stationID, "partner": partnerID}[command])
						}
					default:
						require.Equal(t, "wait", command)
						time.Sleep(2 * time.Minute)
					}
				}
				require.Equal(t, expectsRefill, !db.ListRefills()[partnerID].IsZero(), "refill of the silent station")
			})
		})
	}
}
