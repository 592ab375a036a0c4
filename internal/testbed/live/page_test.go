package live

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
)

const nodeArgument = "node"

// TestMain also serves as the stations' program.
func TestMain(m *testing.M) {
	if len(os.Args) != 5 || os.Args[1] != nodeArgument {
		os.Exit(m.Run())
	}
	station, _ := strconv.Atoi(os.Args[4])
	if err := runner.RunNode(os.Args[2], os.Args[3], station); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// waitForCompleteHistory waits for the stations' first reports, before which each order on the page needs a tick.
func waitForCompleteHistory(t *testing.T, server *Server) {
	testutil.WaitUntil(t, "the centre's history is complete", func() bool {
		listed, err := server.centre.Client.List(t.Context(), client.ListRequest{})
		return err == nil && listed.Incomplete == ""
	})
}

func TestPageVotesAndAppliesFaults(t *testing.T) {
	testutil.SkipIfShort(t)
	server, _ := startTestServer(t)
	require.NoError(t, server.testbed.StartStations(t.Context()))
	require.NoError(t, server.testbed.WaitUntilReady(t.Context()))
	waitForCompleteHistory(t, server)
	page := browsertest.Open(t, server.GetPageURL(), browsertest.Phone)
	page.WaitForText("#summary", "4 of 4 stations")
	page.WaitForText("#faults", "Kill the centre")

	// A tap beside a dot changes nothing, and a tap on it only selects.
	corner := browsertest.Evaluate[[]float64](page, `(({x, y}) => [x + 3, y + 3])(document.getElementById("map").getBoundingClientRect())`)
	page.RunSteps(chromedp.MouseClickXY(corner[0], corner[1]))
	page.Click("[data-station=s0002]")
	page.WaitForText("#station", "s0002")
	page.WaitUntil(`document.getElementById("station").getBoundingClientRect().bottom <= innerHeight && document.querySelector("#map [data-tower]")`)
	require.Zero(t, len(server.listActiveFaults()), "faults after two taps")

	page.TypeText("#member", "s0000, s0001, s0002\r")
	page.TypeText("#action", "open 7\r")
	page.Click("#confirm")
	page.WaitForText("#cause", "Waiting for the vote of s0000, s0001, s0002")
	page.Click("[data-action='process s0002']")
	page.WaitUntil(`document.querySelector("#map .down")`)
	require.Equal(t, "Restart process", browsertest.Evaluate[string](page, `document.activeElement.textContent`), "focus after a click")
	page.WaitForText("#station", "Statekilled")
	page.Click("[data-action='vote all']")
	page.WaitForText("#message", "s0002 could not vote: it is down")
	page.WaitUntil(`document.getElementById("cause").textContent === "Waiting for the vote of s0002"`)

	page.TypeText("#member", "s0001, s0002")
	page.TypeText("#action", "open 8\r")
	page.WaitForText("#confirmation", "NO-GO unless this changes in time: s0002 is killed")
	page.Click("#back")

	page.Click("[data-action='station_outage s0002']")
	page.Click("#cut")
	page.Click("[data-station=s0003]")
	page.Click("#cut")
	page.WaitUntil(`document.querySelector("#map .cut") && document.querySelector("#map .isolated")`)
	page.RequireNoOverflow()
	page.SaveScreenshot()

	page.Click("[data-action='process c00']")
	page.WaitForText("#connection", "The centre does not answer")
	page.RunSteps(chromedp.Reload())
	page.WaitForText("#connection", "The centre does not answer")
	page.Click("[data-action='restart c00']")
	page.WaitUntil(`document.getElementById("connection").hidden && document.querySelector("[data-station]")?.checkVisibility()`)
}
