package centre

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/centre/database"
	"github.com/pelham-grid/gonogo/internal/domain/decision"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/overlay/rpc"
	"github.com/pelham-grid/gonogo/internal/station/feed"
)

// ReceivedReport is a report and its sender.
type ReceivedReport struct {
	From fleet.StationID
	*feed.Report
	Request rpc.Request
	// arrivedAt is the result of contactLog.findEarliestArrival. It is zero if the report has waited nowhere, as in the simulator.
	arrivedAt time.Time
}

// getQueueTime returns for how long the report may have waited for a pause or the disk of the centre.
func (r ReceivedReport) getQueueTime() time.Duration {
	if r.arrivedAt.IsZero() {
		return 0
	}
	return time.Since(r.arrivedAt)
}

// DecodeReport reads a request of rpc.KindReport.
func DecodeReport(event *rpc.Event) (ReceivedReport, error) {
	report, err := feed.DecodeReport(event.Body)
	return ReceivedReport{From: event.Peer, Report: report, Request: event.Request}, err
}

// SendAcknowledgements replies to reports with the result of SaveReports.
func SendAcknowledgements(now clock.Now, endpoint *rpc.Endpoint, reports []ReceivedReport, acknowledgements []*feed.Acknowledgement) {
	for index, acknowledgement := range acknowledgements {
		endpoint.Reply(now, reports[index].Request, acknowledgement.Encode())
	}
}

func (r ReceivedReport) hasAlarm() bool { return slices.ContainsFunc(r.Entries, (*feed.Entry).IsAlarm) }

// SaveReports stores reports with one sync, and returns the acknowledgement of each, and the events that
// they cause. It is a function of its arguments, so the simulator uses it too.
func SaveReports(db *database.Database, now time.Time, reports []ReceivedReport) (acknowledgements []*feed.Acknowledgement, events []decision.Event, err error) {
	changes, err := db.Update(now, func(t *database.Transaction) {
		for _, report := range reports {
			for _, entry := range report.Entries {
				t.AddEntry(report.From, entry)
			}
			station := t.GetStation(report.From)
			t.ObserveRevision(report.From, &station, report.Health.Revision, report.Receipt == 0)
			station.ObserveName(report.Health.Revision, report.Name)
			isCurrentSeries := station.LastAcknowledgement.Receipt != 0 && station.Receipt.Covers(report.Receipt)
			acknowledgement := advanceStation(&station, now, report.Report)
			// A station that has restarted has no receipt, so it cannot show that a copy is current.
			if acknowledgement.MustResume && (report.Receipt != 0 || t.IsUnverifiedCopy()) {
				t.StartRefill(report.From)
			} else if isCurrentSeries && !report.IsBehind {
				station.CaughtUpAt = now
				t.EndRefill(report.From)
			}
			lag, isLagKnown := report.GetLag()
			if station.HasBacklog = lag > 0 || !isLagKnown; isLagKnown && isCurrentSeries && !acknowledgement.MustResume {
				station.DeliveredUntil = now.Add(-lag - report.getQueueTime())
			}
			acknowledgement.IsThrottling, acknowledgement.NeedsName = db.IsShortOfSpace(), db.HasNames() && station.NeedsName()
			acknowledgement.AddEarlier(&station.LastAcknowledgement)
			station.LastAcknowledgement = *acknowledgement
			t.SetStation(report.From, station)
			acknowledgements = append(acknowledgements, acknowledgement)
		}
	})
	if err != nil {
		return nil, nil, err
	}
	return acknowledgements, listEvents(now, changes), nil
}

// advanceStation moves a station's position forward only if the centre holds every report that the
// station takes for delivered. Otherwise it sends the station back to the stored position.
func advanceStation(station *database.Station, now time.Time, report *feed.Report) *feed.Acknowledgement {
	health := report.Health
	if !report.HasTexts {
		health.Version, health.NotReadyReason = station.Health.Version, station.Health.NotReadyReason
	}
	if health.HasUntestedLink && !slices.Contains(health.IsLinkDown[:], true) {
		health.IsLinkDown = station.Health.IsLinkDown // A restart repairs no link.
	}
	health.HasUntestedLink = false
	station.Health, station.LastContact = health, decision.TruncateTime(now)
	isComplete := station.Receipt.Covers(report.Receipt) || station.PreviousReceipt.Covers(report.Receipt)
	if station.LastAcknowledgement.Receipt == 0 {
		// This is the first report since the database was opened. A station's sequence starts at a random value.
		series := rand.New(rand.NewPCG(uint64(now.UnixNano()), uint64(report.Sequence))).Uint32()
		station.Receipt, station.PreviousReceipt = feed.StartReceiptSeries(series), station.Receipt
	} else {
		station.Receipt = station.Receipt.GetNext()
	}
	if !isComplete {
		// A clock that has been set back creates decisions before the position. So neither a disk that has lost
		// reports, nor a position in the future, may leave any decision out.
		if report.Receipt != 0 || station.ResumeFrom.After(now.Add(-feed.ResumeMargin/2)) {
			station.ResumeFrom = time.Time{}
		}
		return &feed.Acknowledgement{
			Sequence: report.Sequence, Receipt: station.Receipt,
			MustResume: true, ResumeFrom: station.ResumeFrom, ReportedAt: station.ReportedAt, LostBefore: station.Disk.LostBefore,
		}
	}
	station.ObserveDisk(report.Disk) // Only now has the station seen the previous one.
	station.ReportedAt = station.LastContact
	// A station whose clock is far ahead must not skip the decisions up to that time.
	if station.ResumeFrom = report.ResumeFrom; station.ResumeFrom.After(now) {
		station.ResumeFrom = station.LastContact.Add(-feed.ResumeMargin)
	}
	return &feed.Acknowledgement{Sequence: report.Sequence, Receipt: station.Receipt}
}
