package centre_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/testbed/browsertest"
)

func (f *pageFixture) saveCancelledDecision(spec decision.Spec) {
	f.saveRecord(&decision.Record{
		Spec: spec, Durable: protocol.Durable{Outcome: protocol.OutcomeNoGo}, Group: protocol.GroupAllNoGo, Reason: decision.ReasonCancelled, HeldUpBy: 1, Finished: true,
	})
}

func TestPageNamesAnOlderOrderThatEndedAfterTheRetriedOneWasOpened(t *testing.T) {
	for warning, endOrder := range map[string]func(*pageFixture, decision.Spec){
		"has switched":  func(f *pageFixture, spec decision.Spec) { f.completeDecision(&spec) },
		"was cancelled": (*pageFixture).saveCancelledDecision,
	} {
		t.Run(warning, func(t *testing.T) {
			f := startPageFixture(t, browsertest.Desktop)
			older, vetoed := newPairSpec("close tie", time.Now().Add(-time.Minute)), newPairSpec("close tie", time.Now().Add(-50*time.Second))
			f.vetoDecision(vetoed)
			endOrder(f, older)
			f.prepareRetry(vetoed.ID)
			f.page.Click("#review")
			f.requireTickBeforeOpening(t, warning)
		})
	}
}

func TestPageAsksAgainIfATickedOrderIsCancelled(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	other := newPairSpec("close tie", time.Now())
	other.Deadline = time.Hour
	f.saveMemberRecord(&decision.Record{Spec: other}, 7)
	f.reviewAction()
	f.page.Click("#related")
	f.saveCancelledDecision(other)
	f.requireTickBeforeOpening(t, "was cancelled")
}

func TestPageNamesAnOrderThatHasSwitchedSinceALostRequest(t *testing.T) {
	for name, isDialogClosed := range map[string]bool{"same dialog": false, "Repeat": true} {
		t.Run(name, func(t *testing.T) {
			f := startPageFixture(t, browsertest.Desktop)
			f.reviewAction()
			f.interceptRequests("POST /v1/decisions", dropRequest)
			f.page.Click("#confirm")
			f.page.WaitForText("#confirmation", "Confirming again is safe")
			f.interceptor.Store(nil)
			f.completeDecision(new(newPairSpec("close tie", time.Now())))
			if isDialogClosed {
				f.page.Click("#back")
				f.page.Click(".repeat")
			}
			f.requireTickBeforeOpening(t, "has switched or may")
		})
	}
}

func TestPageKeepsTheOperatorsGroupHoweverItWasEntered(t *testing.T) {
	f := startPageFixture(t, browsertest.Desktop)
	f.reportAction("open bus", 11, 13)
	f.setEquipment(9, client.EquipmentReport{Actions: []client.ActionTemplate{{Action: "any group"}}})
	const typedGroup = "Station <7>, Station <9>"
	requireReviewedGroup := func() {
		f.page.Click("#review")
		f.page.WaitForText("#confirmation", "Stations")
		require.Contains(t, f.readText("#confirmation"), "Stations"+typedGroup+"Executes")
		f.reloadPage()
	}

	f.page.TypeText("#action", "open")
	f.page.WaitForText("#suggestions", "open bus")
	for _, name := range []string{formatStationName(7), formatStationName(9)} {
		f.setField("#find", "")
		f.page.TypeText("#find", name+"\r")
		f.page.WaitForText("#station h3", name)
		f.page.Click("#toggle-member")
	}
	f.setField("#action", "open bus")
	requireReviewedGroup()

	// The names are still in their field.
	f.page.TypeText("#member", typedGroup)
	f.setField("#action", "open bus")
	browsertest.Evaluate[bool](f.page, `!!document.getElementById("action").oninput().then(() => { window.isGroupComplete = true; })`)
	f.page.WaitUntil("window.isGroupComplete")
	requireReviewedGroup()

	f.page.TypeText("#member", typedGroup+"\r")
	f.page.TypeText("#action", "any")
	f.page.WaitForText("#suggestions", "Any group of")
	f.page.Click("#suggestions button")
	requireReviewedGroup()
}
