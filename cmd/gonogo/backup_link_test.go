package main

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/base/testutil"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/fleet/fleettest"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

const (
	// The first three stations are on one tower, and the others on a second. natStation has its backup link behind a NAT.
	backedUpStationCount, natStation = 6, 2
	backupTestToken                  = "0123456789abcdef0123456789abcdef0123456789abcdef"
)

// backedUpFleet is stations in namespaces of their own, each with the interfaces "primary" and "backup" to one router.
type backedUpFleet struct {
	*testing.T
	router     namespace
	namespaces []namespace
	configs    []string
	clients    []*client.Client

	mutex sync.Mutex
	// missingExecutions has, for each opened decision, the number of members that have yet to execute it.
	missingExecutions map[string]int
}

// getLinkAddress returns the address of the router (1) or the station (2) on a link.
func getLinkAddress(station int, id fleet.UplinkID, end byte) netip.Addr {
	prefix := [...][3]byte{fleet.Primary: {198, 51, 100}, fleet.Backup: {203, 0, 113}}[id]
	return netip.AddrFrom4([4]byte{prefix[0], prefix[1], prefix[2], byte(4*station) + end})
}

func (f *backedUpFleet) addInterface(station int, id fleet.UplinkID) {
	f.namespaces[station].runScript(f.T, "ip link add %v type veth peer name %[1]v%d netns %s; ip address add %v/30 dev %[1]v",
		id, station, f.router.getPath(), getLinkAddress(station, id, 2))
	f.router.runScript(f.T, "ip address add %v/30 dev %v%d; ip link set %[2]v%[3]d up", getLinkAddress(station, id, 1), id, station)
	f.setInterfaceUp(station, id)
}

func (f *backedUpFleet) setInterfaceUp(station int, id fleet.UplinkID) {
	f.namespaces[station].runScript(f.T, "ip link set %v up; ip route add default via %v metric %d", id, getLinkAddress(station, id, 1), 100+100*int(id))
}

// startBackedUpFleet puts the wired relays, which have one interface, after the stations.
func startBackedUpFleet(t *testing.T, wiredRelayCount int) *backedUpFleet {
	f := &backedUpFleet{T: t, router: createNamespace(t), missingExecutions: map[string]int{}}
	// Like a carrier, the router drops forged sources. Its NAT gives each destination another port.
	f.router.runScript(t, `echo 1 > /proc/sys/net/ipv4/ip_forward; echo 1 > /proc/sys/net/ipv4/conf/all/rp_filter
		ip address add 192.0.2.1/32 dev lo
		nft 'add table ip carrier; add chain ip carrier forwarding { type filter hook forward priority 0; }'
		nft 'add chain ip carrier translation { type nat hook postrouting priority 100; }'
		nft add rule ip carrier translation ip saddr %v snat to 192.0.2.1 random`, getLinkAddress(natStation, fleet.Backup, 2))
	directory, names := testutil.CreateMemoryDirectory(t), make([]string, backedUpStationCount+wiredRelayCount)
	for index := range names {
		names[index] = fmt.Sprint("s", index)
	}
	files := fleettest.Create(t, directory, names...)
	for index := range files.Stations {
		station := &files.Stations[index]
		station.Address = netip.AddrPortFrom(getLinkAddress(index, fleet.Primary, 2), 7400)
		if index >= backedUpStationCount {
			station.RelayOnly, station.Tower, station.Link = true, fleet.Tower{}, fleet.Link{Class: "wired", Rate: 1000 * fleet.Mbit, Delay: time.Millisecond}
			continue
		}
		station.Tower.Name = fmt.Sprint("t", index/3)
		station.Backup = fleet.Uplink{Tower: fleet.Tower{Name: "carrier"}, Link: station.Link}
		if index != natStation {
			station.Backup.Address = netip.AddrPortFrom(getLinkAddress(index, fleet.Backup, 2), 7400)
		}
	}
	fleettest.Save(t, files.FleetFile, files.Stations)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token"), []byte(backupTestToken), 0o600))
	for index, name := range names {
		config := daemon.DefaultConfig()
		config.Station, config.FleetFile, config.KeyFile = name, files.FleetFile, files.KeyFiles[index]
		if index < backedUpStationCount {
			config.BackupInterface = "backup"
		}
		config.DataDirectory, config.API.TokenFile = filepath.Join(directory, name), filepath.Join(directory, "token")
		f.configs = append(f.configs, filepath.Join(directory, name+".yaml"))
		require.NoError(t, config.WriteFile(f.configs[index]))
		f.startStation(index, config.API.ListenAddress)
	}
	for index, station := range f.clients {
		testutil.WaitUntil(t, names[index]+" is ready", func() bool { return station.CheckReady(t.Context()) == nil })
		if index < backedUpStationCount {
			f.startController(station)
		}
	}
	return f
}

// startStation leaves the interface of natStation's backup link out, as if its modem had yet to connect.
func (f *backedUpFleet) startStation(index int, apiAddress string) {
	n := createNamespace(f.T)
	f.namespaces = append(f.namespaces, n)
	n.runScript(f.T, "echo 2 > /proc/sys/net/ipv4/conf/all/rp_filter")
	if f.addInterface(index, fleet.Primary); index != natStation && index < backedUpStationCount {
		f.addInterface(index, fleet.Backup)
	}
	process := newMainProcess(f.T, "node", "--config", f.configs[index])
	require.NoError(f, n.runInside(process.Start))
	f.Cleanup(func() { _ = process.Wait() }) // The end of the test kills it.
	station, err := client.New(client.Config{Address: apiAddress, Token: backupTestToken, HTTPClient: &http.Client{Transport: &http.Transport{DialContext: n.dial}}})
	require.NoError(f, err)
	f.clients = append(f.clients, station)
}

func (f *backedUpFleet) startController(station *client.Client) {
	stream := station.NewStream(f.Context(), client.StreamOptions{Role: client.RoleController})
	require.NoError(f, stream.Connect())
	go func() {
		defer stream.Close()
		for event, err := stream.Next(); err == nil; event, err = stream.Next() {
			switch event.Type {
			case client.EventProposed:
				_, _ = station.Vote(f.Context(), event.Decision.ID, client.VoteYes) // A failure shows in the outcome.
			case client.EventExecute:
				f.countMissingExecutions(event.Decision.ID, -1)
				_, _ = station.ReportResult(f.Context(), event.Decision.ID, client.ResultSwitched)
			}
		}
	}()
}

func (f *backedUpFleet) countMissingExecutions(id string, change int) (total int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.missingExecutions[id] += change
	for _, count := range f.missingExecutions {
		total += max(count, -count)
	}
	return total
}

// openDecisions opens five decisions of all stations each second, until stop closes.
func (f *backedUpFleet) openDecisions(stop <-chan struct{}) {
	var calls sync.WaitGroup
	defer calls.Wait()
	request := client.OpenRequest{Action: "test", Vote: client.VoteYes, Rounds: 20, Deadline: client.Duration(12 * time.Second), Execution: client.ExecutionEarliest}
	for index := range backedUpStationCount {
		request.Members = append(request.Members, fmt.Sprint("s", index))
	}
	for count := 0; ; count++ {
		select {
		case <-stop:
			return
		case <-time.After(200 * time.Millisecond):
		}
		calls.Go(func() {
			if opened, err := f.clients[count%backedUpStationCount].Open(f.Context(), request); assert.NoError(f, err) {
				f.countMissingExecutions(opened.ID, backedUpStationCount)
			}
		})
	}
}

func (f *backedUpFleet) readLinks(station int) []client.LinkStatus {
	status, err := f.clients[station].GetStatus(f.Context())
	require.NoError(f, err)
	return status.Links
}

func (f *backedUpFleet) waitForLinks(stations []int, primary, backup string) {
	for _, station := range stations {
		testutil.WaitUntil(f, fmt.Sprintf("the links of s%d are %s and %s", station, primary, backup), func() bool {
			links := f.readLinks(station)
			return links[fleet.Primary].State == primary && links[fleet.Backup].State == backup
		})
	}
}

// measureBackupShare returns the share of the bytes that the stations send on backup links in two seconds.
func (f *backedUpFleet) measureBackupShare(stations []int) float64 {
	var sent [fleet.UplinkCount]float64
	addBytes := func(sign float64) {
		for _, station := range stations {
			for id, link := range f.readLinks(station) {
				sent[id] += sign * float64(link.BytesSent)
			}
		}
	}
	addBytes(-1)
	time.Sleep(2 * time.Second)
	addBytes(1)
	return sent[fleet.Backup] / (sent[fleet.Primary] + sent[fleet.Backup])
}

func (f *backedUpFleet) readMetrics(station int) string {
	request, err := http.NewRequestWithContext(f.Context(), http.MethodGet, "http://"+daemon.DefaultConfig().API.ListenAddress+"/metrics", nil)
	require.NoError(f, err)
	request.Header.Set("Authorization", "Bearer "+backupTestToken)
	response, err := (&http.Transport{DialContext: f.namespaces[station].dial, DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(f, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	return string(body)
}

func TestStationsDecideThroughTheLossOfTheirPrimaryLinks(t *testing.T) {
	testutil.SkipIfShort(t)
	t.Parallel()
	for name, wiredRelayCount := range map[string]int{"field relays": 0, "wired relay": 1} {
		// With the race detector one fleet needs most of a core, so the two do not run in parallel.
		t.Run(name, func(t *testing.T) { startBackedUpFleet(t, wiredRelayCount).checkFailover() })
	}
}

func (f *backedUpFleet) checkFailover() {
	t := f.T
	firstTower, secondTower := []int{0, 1, 2}, []int{3, 4, 5}
	f.waitForLinks([]int{natStation}, "up", "down")
	require.Contains(t, f.readMetrics(natStation), `gonogo_link_down{link="backup"} 1`)
	f.addInterface(natStation, fleet.Backup)
	f.waitForLinks(append(firstTower, secondTower...), "up", "up")

	stop := make(chan struct{})
	var load sync.WaitGroup
	load.Go(func() { f.openDecisions(stop) })
	stopLoad := sync.OnceFunc(func() { close(stop); load.Wait() })
	defer stopLoad()
	takeDown := func(station int) { f.namespaces[station].runScript(t, "ip link set primary down") }
	silence := func(station int) {
		f.router.runScript(t, "for side in iifname oifname; do nft add rule ip carrier forwarding $side primary%d drop; done", station)
	}
	bringUp := func(station int) { f.setInterfaceUp(station, fleet.Primary) }
	endSilence := func(int) { f.router.runScript(t, "nft flush chain ip carrier forwarding") }
	for _, step := range []struct {
		stations       []int
		start, restore func(station int)
	}{
		{firstTower, takeDown, bringUp},
		{append(firstTower, secondTower...), silence, endSilence},
	} {
		require.Less(t, f.measureBackupShare(step.stations), 0.2)
		for _, station := range step.stations {
			step.start(station)
		}
		f.waitForLinks(step.stations, "down", "up")
		require.Greater(t, f.measureBackupShare(step.stations), 0.7)
		status := f.namespaces[natStation].runCommand(t, newMainProcess(t, "status", "--config", f.configs[natStation]))
		require.Regexp(t, `primary link:? +down, (?s:.*)backup link:? +up, (?s:.*)by backup`, status)
		for _, station := range step.stations {
			step.restore(station)
		}
		f.waitForLinks(step.stations, "up", "up")
		time.Sleep(2 * time.Second) // Each link of a relay returns by itself.
	}
	require.Less(t, f.measureBackupShare(append(firstTower, secondTower...)), 0.2)
	stopLoad()
	testutil.WaitUntil(t, "every member has executed every decision", func() bool { return f.countMissingExecutions("", 0) == 0 })
	require.Greater(t, len(f.missingExecutions), 50)
	require.Contains(t, f.readMetrics(natStation), `gonogo_link_down{link="backup"} 0`)
}
