package dissemination

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/domain/protocol"
	"github.com/pelham-grid/gonogo/internal/link/transport"
	"github.com/pelham-grid/gonogo/internal/link/wire"
)

var shouldRewrite = flag.Bool("rewrite", false, "replace the output in testdata with the actual one")

// TestTranscripts runs each script in testdata. A line that starts with # is a comment, an indented
// line is the expected output of the command above it, and the commands are:
//
//	open 2 route=1:12,3:34,5: ...  station 2 opens a decision; relay 1 has members 1 and 2, and 5 is a standby.
//	                               Options: threshold, hub, hub_level, root, period and commit_at.
//	run 1s [relays|openings]       prints who told whom what; optionally only between relays, or only openings
//	skip 1s                        runs without output
//	status                         prints the route's answer and each member's state
//	limit 1                        members claim no level above 1
//	secondary 1 7                  makes station 7 the secondary relay of relay 1
//	cut 1 3, learn-cut 1 3         drops datagrams both ways; learn-cut also waits until both ends suspect it
//	isolate 34, reconnect 34       cuts or restores every path of stations 3 and 4
//	stop 3, start 3, drain 3       act on a process
//	close 3                        starts the second stage of a drain
//	fill 3                         makes relay 3 refuse reservations
//	veto 4                         makes member 4 vote NO
//
// A station's role is r for a relay, h for a hub, m for a member and i for the initiator. A set such
// as 134 lists stations.
func TestTranscripts(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	if len(paths) == 0 {
		t.Fatal("testdata has no script")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			s := &script{cluster: startCluster(t, 1), roles: map[*transport.Channel]string{}}
			s.observe = s.recordEvent
			var actual strings.Builder
			for line := range strings.Lines(string(expected)) {
				if !strings.HasPrefix(line, " ") {
					actual.WriteString(line)
				}
				if words := strings.Fields(line); len(words) > 0 && line[0] != ' ' && line[0] != '#' {
					for _, output := range s.execute(words[0], words[1:]) {
						fmt.Fprintf(&actual, "    %s\n", output)
					}
				}
			}
			s.requireEverythingFreed()
			if *shouldRewrite {
				require.NoError(t, os.WriteFile(path, []byte(actual.String()), 0o600))
			} else if actual.String() != string(expected) {
				t.Errorf("the transcript differs; review it with -rewrite and git diff:\n%s", actual.String())
			}
		})
	}
}

type script struct {
	*cluster
	trial *trial
	// roles holds the sender's and the receiver's role for the channels that peers have opened.
	roles    map[*transport.Channel]string
	messages []message
}

type message struct {
	// heading names the sender and the receiver.
	heading, roles, text string
	isOpening            bool
}

func parseStations(digits string) (stations []fleet.StationID) {
	for _, digit := range digits {
		stations = append(stations, fleet.StationID(digit-'0'))
	}
	return stations
}

func (s *script) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	require.NoError(s, err)
	return duration
}

func (s *script) parseLevel(text string) protocol.Level {
	level, err := strconv.ParseUint(text, 10, 16)
	require.NoError(s, err)
	return protocol.Level(level)
}

// parseRoute reads text such as 1:12,3:34.
func parseRoute(text string) (route wire.Route, members []fleet.StationID) {
	assignments := strings.Split(text, ",")
	for _, assignment := range assignments {
		members = append(members, parseStations(assignment[2:])...)
	}
	slices.Sort(members)
	for _, assignment := range assignments {
		next := wire.Assignment{Relay: parseStations(assignment[:1])[0]}
		for _, member := range parseStations(assignment[2:]) {
			next.Members |= protocol.OnlyMember(slices.Index(members, member))
		}
		route = append(route, next)
	}
	return route, members
}

func (s *script) parseParameters(arguments []string) parameters {
	p := parameters{initiator: parseStations(arguments[0])[0], threshold: 2}
	for _, argument := range arguments[1:] {
		switch name, value, _ := strings.Cut(argument, "="); name {
		case "route":
			p.route, p.members = parseRoute(value)
		case "threshold":
			p.threshold = s.parseLevel(value)
		case "hub_level":
			p.hubLevel = protocol.Level(value[0] - '0')
		case "root":
			p.hasRoot = true
		case "hub":
			p.hub = fleet.StationID(value[0] - '0')
		case "period":
			p.period = s.parseDuration(value)
		case "commit_at":
			p.commitAt = s.parseDuration(value)
		default:
			s.Fatalf("unknown option %q", name)
		}
	}
	return p
}

func (s *script) execute(command string, arguments []string) (output []string) {
	switch command {
	case "open":
		s.trial = s.open(s.parseParameters(arguments))
	case "run", "skip":
		s.messages = nil
		s.advance(s.parseDuration(arguments[0]))
		if command == "run" {
			return s.formatMessages(strings.Join(arguments[1:], " "))
		}
	case "status":
		return s.formatStatus()
	case "limit":
		s.levelLimit = s.parseLevel(arguments[0])
	case "secondary":
		s.setSecondary(parseStations(arguments[0])[0], parseStations(arguments[1])[0])
	case "cut", "learn-cut":
		ends := parseStations(arguments[0] + arguments[1])
		s.isCut[path{ends[0], ends[1]}], s.isCut[path{ends[1], ends[0]}] = true, true
		if command == "learn-cut" {
			s.stations[ends[0]].transport.EnsureLink(ends[1]).Announce(s.now)
			s.stations[ends[1]].transport.EnsureLink(ends[0]).Announce(s.now)
			s.advance(2 * time.Second)
		}
	default:
		for _, id := range parseStations(arguments[0]) {
			s.applyToStation(command, id)
		}
	}
	return nil
}

func (s *script) applyToStation(command string, id fleet.StationID) {
	switch command {
	case "isolate", "reconnect":
		s.setIsolated(id, command == "isolate")
	case "stop":
		s.stations[id] = nil
	case "start":
		s.start(id)
	case "close":
		s.stations[id].node.AdvanceDrain(s.now, DrainClosing)
	case "drain":
		s.stations[id].node.AdvanceDrain(s.now, DrainHandingOver)
	case "fill":
		s.stations[id].isFull = true
	case "queue":
		s.stations[id].holdsInvitations = true
	case "veto":
		index, _ := s.trial.offer.Spec.FindMember(id)
		s.trial.members[index].votesNo = true
	default:
		s.Fatalf("unknown command %q", command)
	}
}

func (s *script) formatSet(members protocol.MemberSet) string {
	text := ""
	for _, member := range s.trial.offer.Spec.ListMembers(members) {
		text += fmt.Sprint(member)
	}
	return cmp.Or(text, "none")
}

func (s *script) formatValue(value wire.Value) string {
	switch value.Kind {
	case wire.KindLevel:
		return fmt.Sprint("level ", value.Level)
	case wire.KindState:
		return fmt.Sprintf("level %d seen by %s", value.Level, s.formatSet(value.Members))
	case wire.KindVotes:
		return "votes of " + s.formatSet(value.Members)
	case wire.KindResults:
		return "results of " + s.formatSet(value.Members|value.Failed)
	case wire.KindVeto:
		return "veto of " + s.formatSet(value.Members)
	}
	return map[wire.Kind]string{
		wire.KindNone: "none", wire.KindAllGo: "all_go", wire.KindSwitched: "switched", wire.KindVoted: "voted",
		wire.KindAccepted: "accepted", wire.KindRefused: "refused", wire.KindReleased: "released",
	}[value.Kind]
}

func (s *script) formatOpening(opening *wire.Opening) string {
	var parts []string
	addSet := func(name string, members protocol.MemberSet) {
		if members != 0 {
			parts = append(parts, name+" "+s.formatSet(members))
		}
	}
	if opening.Invitation.Spec != nil {
		parts = append(parts, "seal")
	}
	if opening.Offer != nil {
		parts = append(parts, "offer")
		addSet("seals", opening.Offer.Sealed)
	}
	if coverage := opening.Coverage; coverage != nil {
		parts = append(parts, "serves "+s.formatSet(coverage.Served))
		addSet("forwards", coverage.Forwarded)
		addSet("requests", coverage.Requested)
	}
	return "open(" + strings.Join(parts, "; ") + ")"
}

// getRoles returns the roles of the sender and the receiver of a value on a channel.
func (s *script) getRoles(channel *transport.Channel) string {
	switch owner := channel.Owner.(type) {
	case *memberEdge:
		if owner.relay.isHub() {
			return "mh"
		}
		return "mr"
	case *peerEdge:
		return "rr"
	case *origin:
		return "ri"
	default:
		return s.roles[channel]
	}
}

func (s *script) recordEvent(receiver *station, event transport.Event) {
	var next message
	switch event.Kind {
	case transport.EventOpened:
		opening, err := wire.DecodeOpening(event.Message)
		require.NoError(s, err)
		roles := map[wire.Role]string{wire.RoleRelay: "rm", wire.RolePeer: "rr", wire.RoleInitiator: "ir"}[opening.Role]
		if opening.Invitation.Pace.Hub == event.Link.Peer().ID {
			roles = "hm"
		}
		next, s.roles[event.Channel] = message{roles: roles, text: s.formatOpening(&opening), isOpening: true}, roles
	case transport.EventValue:
		next = message{roles: s.getRoles(event.Channel), text: s.formatValue(event.Channel.GetReceived())}
	}
	// What the roles of one station tell each other is left out.
	if sender := event.Link.Peer().ID; next.roles != "" && sender != receiver.id {
		next.heading = fmt.Sprintf("%c%d -> %c%d", next.roles[0], sender, next.roles[1], receiver.id)
		s.messages = append(s.messages, next)
	}
}

// formatMessages returns a line for each sender and receiver, so that the output does not depend on
// which of two links sends first.
func (s *script) formatMessages(filter string) (lines []string) {
	texts := map[string][]string{}
	for _, m := range s.messages {
		if filter == "relays" && strings.Contains(m.roles, "m") || filter == "openings" && !m.isOpening {
			continue
		}
		// Compacting drops a value that is repeated on a new channel.
		texts[m.heading] = slices.Compact(append(texts[m.heading], m.text))
	}
	for _, heading := range slices.Sorted(maps.Keys(texts)) {
		lines = append(lines, heading+": "+strings.Join(texts[heading], ", "))
	}
	return lines
}

func (s *script) formatStatus() []string {
	t := s.trial
	groups := map[string]protocol.MemberSet{}
	for _, m := range t.members {
		state := fmt.Sprint("level ", m.level)
		switch {
		case !m.hasJoined:
			state = "not invited"
		case m.isVetoed:
			state = "no_go"
		case m.switched != 0:
			state = "results of " + s.formatSet(m.switched)
		case m.level > t.threshold:
			state = "all_go"
		}
		groups[state] |= protocol.OnlyMember(m.index)
	}
	lines := []string{"answer: " + s.formatValue(wire.Value{Kind: t.answer})}
	for _, state := range slices.Sorted(maps.Keys(groups)) {
		lines = append(lines, fmt.Sprintf("members %s: %s", s.formatSet(groups[state]), state))
	}
	return lines
}
