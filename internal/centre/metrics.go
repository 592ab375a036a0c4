package centre

import (
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/alarm"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("gonogo_centre_"+name, help, labels, nil)
}

var (
	stationInfoMetric    = newDescription("station_info", "1, with what the station last reported as labels.", "station", "tower", "version", "fleet_revision")
	lastContactMetric    = newDescription("station_last_contact_timestamp_seconds", "When the station last reported, or 0.", "station")
	stationAlarmMetric   = newDescription("station_alarm", "1 while the alarm is open, and absent otherwise.", "station", "alarm")
	towerAlarmMetric     = newDescription("tower_alarm", "1 while the alarm is open, and 0 otherwise.", "tower", "alarm")
	stationAlarmsMetric  = newDescription("stations_with_alarm", "Stations that have the alarm.", "alarm")
	decisionAlarmsMetric = newDescription("decisions_with_alarm", "Decisions that have the alarm open, or acknowledged and unresolved.", "alarm")
	incidentsMetric      = newDescription("unresolved_incidents", "Decisions that have any such alarm.")
	controllerMetric     = newDescription("station_controller_connected", "1 if the station last reported a controller.", "station")
	monthBytesMetric     = newDescription("station_month_bytes", "Bytes that the station has sent and received in this calendar month (UTC).", "station", "link")
	reportsMetric        = newDescription("reports_total", "Reports stored.")
	droppedReportsMetric = newDescription("reports_dropped_total", "Reports that were not stored in time, or could not be decoded. Stations repeat them.")
	diskMetric           = newDescription("disk_bytes", "Size of the fleet's history.")
)

// Describe sends nothing, which makes a Centre an unchecked prometheus.Collector.
func (*Centre) Describe(chan<- *prometheus.Desc) {}

// Collect sends the state of each station, and of the centre's database.
func (c *Centre) Collect(out chan<- prometheus.Metric) {
	sendGauge := func(description *prometheus.Desc, value float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, value, labels...)
	}
	stations := c.Stations.DescribeFleet().Stations
	silentTowers := map[string]float64{}
	for _, station := range stations {
		if station.TowerSilent {
			silentTowers[station.Tower] = 1
		}
		var contactSeconds, controllerCount float64
		if !station.LastContact.IsZero() {
			contactSeconds = float64(station.LastContact.Unix())
		}
		if station.Controller {
			controllerCount = 1
		}
		sendGauge(stationInfoMetric, 1, station.Name, station.Tower, station.Version, station.FleetRevision)
		sendGauge(lastContactMetric, contactSeconds, station.Name)
		sendGauge(controllerMetric, controllerCount, station.Name)
		if counts := station.MonthBytes; counts != nil {
			sendGauge(monthBytesMetric, float64(counts.Primary), station.Name, fleet.Primary.String())
			if counts.Backup > 0 {
				sendGauge(monthBytesMetric, float64(counts.Backup), station.Name, fleet.Backup.String())
			}
		}
	}
	for _, tower := range listTowers(c.GetFleet()) {
		sendGauge(towerAlarmMetric, silentTowers[tower.name], tower.name, string(client.AlarmTowerSilent))
	}
	for _, alarmType := range client.StationAlarmTypes {
		var count float64
		for _, station := range stations {
			if slices.Contains(station.Alarms, alarmType) {
				count++
				sendGauge(stationAlarmMetric, 1, station.Name, string(alarmType))
			}
		}
		sendGauge(stationAlarmsMetric, count, string(alarmType))
	}
	incidentCount, byType := c.db.CountIncidents()
	sendGauge(incidentsMetric, float64(incidentCount))
	for alarmType, count := range byType {
		sendGauge(decisionAlarmsMetric, float64(count), alarm.Type(alarmType).String())
	}
	sendGauge(diskMetric, float64(c.db.GetDiskBytes()))
	out <- prometheus.MustNewConstMetric(reportsMetric, prometheus.CounterValue, float64(c.collector.reportCount.Load()))
	out <- prometheus.MustNewConstMetric(droppedReportsMetric, prometheus.CounterValue, float64(c.collector.droppedReportCount.Load()))
}
