//go:build !station

package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/testbed/live"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
	"github.com/pelham-grid/gonogo/internal/testbed/scenario"
)

// defaultLiveScenario is the fleet of fleet up and proxy, which differ in their number of wired relays. Its load
// is never run, and only has to fit the fleet.
const defaultLiveScenario = `
name: local
fleet: {stations: 12, towers: 3, wired_relays: %d}
load: {rate: 1, group_size: {min: 2, max: 2}}
`

// liveFlags are the flags of fleet up and proxy.
type liveFlags struct {
	worldFlags
	directory string
	port      uint16
}

func (f *liveFlags) addFlags(command *cobra.Command) {
	f.worldFlags.addFlags(command)
	command.Flags().StringVar(&f.directory, "dir", "", "keep the stations' files in `DIR` (default: a temporary directory)")
	command.Flags().Uint16Var(&f.port, "port", 0, "serve control calls on this `PORT` of 127.0.0.1 (default: a free one)")
}

// openTestbed uses the scenario that args names, if any, with at least minCentres control centres. The default
// scenario has wiredRelayCount wired relays.
func (f *liveFlags) openTestbed(command *cobra.Command, args []string, minCentres, wiredRelayCount int) (*runner.Testbed, error) {
	parsed, err := scenario.Parse(fmt.Appendf(nil, defaultLiveScenario, wiredRelayCount), f.getOverrides(command)...)
	if len(args) > 0 {
		parsed, err = scenario.ReadFile(args[0], f.getOverrides(command)...)
	}
	if err != nil {
		return nil, err
	}
	parsed.Fleet.Centres = max(parsed.Fleet.Centres, minCentres)
	return runner.Open(newTestbedConfig(parsed.Expand(), f.directory, command.ErrOrStderr()))
}

func newFleetUpCommand() *cobra.Command {
	var flags liveFlags
	var autoVote bool
	command := &cobra.Command{
		Use:   "up [SCENARIO]",
		Short: "Start a local fleet to operate by hand, until Ctrl-C",
		Long: `Up starts the proxy, a process and a controller for each station, and a control centre
whose page has controls for faults. It uses the fleet and the network of SCENARIO, and neither
its load nor its faults. Without SCENARIO the fleet has 12 stations, 3 towers, 2 wired
relays and 20% loss. Each start has empty disks.`,
		Args: cobra.MaximumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			testbed, err := flags.openTestbed(cmd, args, 1, 2)
			if err != nil {
				return err
			}
			defer testbed.Close()
			if err := testbed.StartStations(cmd.Context()); err != nil {
				return err
			}
			server, err := live.Start(testbed, live.Options{Port: flags.port, RunsStations: true, AutoVote: autoVote, Log: cmd.OutOrStdout()})
			if err != nil {
				return err
			}
			defer server.Close()
			if err := testbed.WaitUntilReady(cmd.Context()); err != nil {
				return err
			}
			printFleetGuide(cmd.OutOrStdout(), testbed, server.GetPageURL(), autoVote)
			<-cmd.Context().Done()
			return nil
		},
	}
	flags.addFlags(command)
	command.Flags().BoolVar(&autoVote, "auto-vote", false, "have every controller vote YES")
	return command
}

func newFleetKillCommand() *cobra.Command {
	return newControlCommand("kill STATION", "Kill a station of a running fleet up", requireArguments("STATION"),
		func(ctx context.Context, control *live.Client, args []string) (string, error) {
			return control.KillStation(ctx, args[0])
		})
}

func newFleetRestartCommand() *cobra.Command {
	return newControlCommand("restart STATION", "Restart a killed or drained station of a running fleet up", requireArguments("STATION"),
		func(ctx context.Context, control *live.Client, args []string) (string, error) {
			return control.RestartStation(ctx, args[0])
		})
}

func printFleetGuide(out io.Writer, testbed *runner.Testbed, pageURL string, autoVote bool) {
	world := testbed.GetWorld()
	members := testbed.GetStations()[:min(3, world.Scenario.Fleet.Stations)]
	first, last := members[0], members[len(members)-1]
	printCommand := func(format string, args ...any) {
		fmt.Fprintf(out, "  %s %s\n", getProgramForShell(), fmt.Sprintf(format, args...))
	}
	getAPIFlag := func(station *runner.Station) string { return "--api " + station.APIAddress.String() }
	var names []string
	for _, member := range members {
		names = append(names, member.Name)
	}
	centre := testbed.GetStations()[len(world.Stations)-world.Scenario.Fleet.Centres]
	fmt.Fprintf(out, "%d stations on %d towers, %d wired relays and the control centre %s are ready, with %.4g%% loss. Ctrl-C stops them.\n\nLive page: %s\n\nIn another terminal:\n\n",
		world.Scenario.Fleet.Stations, len(world.Towers), world.Scenario.Fleet.WiredRelays, centre.Name, 100*world.Scenario.Network.Loss, pageURL)
	fmt.Fprintf(out, "  export %[1]s=%[2]s\n  export GONOGO_TOKEN_FILE=\"$%[1]s/%[3]s\"\n  export GONOGO_API=%[4]v  # the centre\n\n  # Propose. It prints the decision's ID.\n",
		testbedVariable, quoteForShell(testbed.GetDirectory()), filepath.Base(testbed.GetTokenPath()), centre.APIAddress)
	if autoVote {
		printCommand(`propose "open breaker 12" --members %s --max-risk 0.05 --no-wait`, strings.Join(names, ","))
	} else {
		printCommand(`propose "open breaker 12" --members %s --max-risk 0.05 --vote-time 60s --no-wait`, strings.Join(names, ","))
		fmt.Fprintln(out, "  # Vote at each member.")
		for _, member := range members {
			printCommand("vote ID yes %s", getAPIFlag(member))
		}
	}
	fmt.Fprintln(out, "  # See results.")
	printCommand("get ID --wait")
	printCommand("list")
	printCommand("alarms")
	fmt.Fprintln(out, "  # Break and repair the network.")
	printCommand("proxy cut %s %s", first.Name, last.Name)
	printCommand("proxy darken %s --for 30s", world.Towers[0].Name)
	printCommand("proxy status")
	printCommand("proxy heal")
	fmt.Fprintln(out, "  # Crash and restart a station.")
	printCommand("fleet kill %s", last.Name)
	printCommand("fleet restart %s", last.Name)
	if spec := &world.Scenario.Fleet; spec.WiredRelays > 1 {
		fmt.Fprintln(out, "  # Crash a wired relay. Another takes its towers over.")
		printCommand("fleet kill %s", world.Stations[spec.Stations].Name)
	}
	fmt.Fprintf(out, "\nTo talk to any station, add --config \"$%s/stations/NAME/node.yaml\". Events follow.\n\n", testbedVariable)
}

var shellSafeText = regexp.MustCompile(`^[\w./-]+$`)

func quoteForShell(text string) string {
	if shellSafeText.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// getProgramForShell returns a name of this program that works in any directory.
func getProgramForShell() string {
	if strings.ContainsRune(os.Args[0], filepath.Separator) {
		return quoteForShell(getProgramPath())
	}
	return quoteForShell(os.Args[0])
}
