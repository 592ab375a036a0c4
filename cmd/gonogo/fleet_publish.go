package main

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
)

// progressInterval is the time between two listings of the stations, each of which has 5 MB for 20,000.
const progressInterval = 2 * time.Second

type fleetPublishOptions struct {
	confirmed keyChanges
	isDryRun  bool
	wait      time.Duration
}

// keyChanges counts the changes that need a confirmation. A station list that is out of date shows only as these.
type keyChanges struct {
	// removalCount includes signers, and the keys that others replace.
	removalCount, restorationCount int
}

// publishResult is what --json prints.
type publishResult struct {
	client.Publication
	StationCount int                   `json:"station_count"`
	Lagging      []client.StationState `json:"lagging"`
	// CentreCount includes the centre that took the file.
	CentreCount    int                  `json:"centre_count"`
	LaggingCentres []client.CentreState `json:"lagging_centres"`
}

func newFleetPublishCommand() *cobra.Command {
	var options fleetPublishOptions
	command := &cobra.Command{
		Use:   "publish FLEET",
		Short: "Hand a signed fleet file to a control centre, which spreads it to every station",
		Long: `Hand a signed fleet file to a control centre, which spreads it to every station.

It shows what changes, and asks before it removes, replaces or restores a key. It then shows the
progress, and fails with a list of the stations, relays and centres that lag after --wait.
Run it again with the same file to see who lags now.`,
		Args: requireArguments("FLEET"),
	}
	flags := command.Flags()
	flags.IntVar(&options.confirmed.removalCount, "confirm-removals", 0, "`count` of stations and signers that the file removes or re-keys, in place of the question")
	flags.IntVar(&options.confirmed.restorationCount, "confirm-restorations", 0, "`count` of removed stations and replaced keys that the file restores, in place of the question")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only show what would change")
	flags.DurationVar(&options.wait, "wait", 90*time.Second, "how long to wait for every node; 0s returns once the centre has saved the file")
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, args []string) error {
		return publishFleetFile(ctx, centre, command.InOrStdin(), args[0], options)
	})
}

func publishFleetFile(ctx context.Context, centre *stationSession, input io.Reader, path string, options fleetPublishOptions) error {
	next, err := fleet.Load(path)
	switch {
	case options.wait < 0:
		return newClientUsageError("--wait is %v; it must not be negative", options.wait)
	case err != nil:
		return newClientUsageError("%v", err)
	}
	if err := next.GetSignedFile().Verify(next.ListSigners()); err != nil {
		return newClientUsageError("fleet file %s: %v", path, err)
	}
	content, err := centre.GetFleetFile(ctx)
	if err != nil {
		return err
	}
	current, err := fleet.Parse(bytes.NewReader(content))
	if err != nil {
		return fmt.Errorf("the centre's fleet file: %w", err)
	}
	if err := current.CheckSuccessor(next); err != nil {
		return &clientExitError{code: exitCodeConflict, message: fmt.Sprintf("%s does not follow the centre's fleet file: %v; build over the one from gonogo fleet get", path, err)}
	}
	progress := centre.stdout
	if centre.useJSON {
		progress = centre.stderr
	}
	changes, answers := printPublication(progress, current, next), bufio.NewReader(input)
	if options.isDryRun {
		return nil
	}
	if err := confirmChanges(centre.stderr, answers, "removals", changes.removalCount, options.confirmed.removalCount); err != nil {
		return err
	}
	if err := confirmChanges(centre.stderr, answers, "restorations", changes.restorationCount, options.confirmed.restorationCount); err != nil {
		return err
	}
	publication, err := centre.PublishFleetFile(ctx, next.GetSignedFile().Encode())
	if err != nil {
		return err
	}
	fmt.Fprintf(progress, "the centre has serial %d, revision %s\n", publication.Serial, publication.FleetRevision)
	if options.wait == 0 {
		return centre.print(publication, "")
	}
	return followPublication(ctx, centre, progress, next, publication, options.wait)
}

// printPublication prints all changes.
func printPublication(output io.Writer, current, next *fleet.Fleet) (changes keyChanges) {
	if !current.Equal(next) {
		fmt.Fprintf(output, "from serial %d to serial %d:\n", current.GetSerial(), next.GetSerial())
	}
	printFleetChanges(output, current, next)
	changes.removalCount = printSignerChanges(output, current, next) + len(current.ListAbsentFrom(next))
	for _, station := range next.Stations() {
		switch old := current.FindByID(station.ID); {
		case old == nil && (current.HasIssuedID(station.ID) || current.IsReplacedKey(station.PublicKey)):
			changes.restorationCount++
		case old == nil:
		case old.PublicKey != station.PublicKey:
			changes.removalCount++
			fallthrough
		case old.Name != station.Name || old.IsCentre != station.IsCentre:
			fmt.Fprintf(output, "%s lags until it is restarted with its new name, key or role\n", station.Name)
		}
	}
	return changes
}

// confirmChanges asks unless the flag --confirm-KIND has given count.
func confirmChanges(prompt io.Writer, answers *bufio.Reader, kind string, count, confirmedCount int) error {
	if count == confirmedCount {
		return nil
	} else if confirmedCount != 0 {
		return newClientUsageError("--confirm-%s is %d, but the file has %d; nothing was published", kind, confirmedCount, count)
	}
	fmt.Fprintf(prompt, "Publish the %d %s above? Type yes: ", count, kind)
	answer, _ := answers.ReadString('\n') // Without input the answer is no.
	if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
		fmt.Fprintln(prompt)
		return newClientUsageError("nothing was published; answer yes, or pass --confirm-%s %d", kind, count)
	}
	return nil
}

// followPublication outlasts a restart of the centre.
func followPublication(ctx context.Context, centre *stationSession, progress io.Writer, published *fleet.Fleet, publication client.Publication, wait time.Duration) error {
	result, startedAt, printedCount := publishResult{Publication: publication, CentreCount: len(published.ListCentres())}, time.Now(), -1
	var nodeCount, laggingCount int
	for isLast := false; !isLast; {
		select {
		case <-ctx.Done():
			return &clientExitError{code: exitCodeFailure, message: "interrupted; the revision goes on spreading"}
		case <-time.After(min(progressInterval, time.Since(startedAt)+progressInterval/8, wait-time.Since(startedAt))):
		}
		isLast = time.Since(startedAt) >= wait
		listing, err := centre.ListStations(ctx)
		if _, isUnreachable := errors.AsType[*client.TransportError](err); !isLast && (isUnreachable || client.GetErrorCode(err) == client.CodeUnavailable) {
			continue
		} else if err != nil {
			return err
		} else if listing.FleetRevision != publication.FleetRevision {
			return &clientExitError{code: exitCodeConflict, message: "the centre has another revision by now: " + display.Escape(listing.FleetRevision)}
		}
		result.StationCount, result.Lagging = len(listing.Stations), []client.StationState{}
		for _, station := range listing.Stations {
			if station.FleetRevision != publication.FleetRevision {
				result.Lagging = append(result.Lagging, station)
			}
		}
		result.LaggingCentres = listLaggingCentres(published, &listing)
		nodeCount, laggingCount = result.StationCount+result.CentreCount, len(result.Lagging)+len(result.LaggingCentres)
		if count := nodeCount - laggingCount; count != printedCount {
			fmt.Fprintf(progress, "%d of %d nodes have it after %v\n", count, nodeCount, time.Since(startedAt).Round(time.Second))
			printedCount = count
		}
		if laggingCount == 0 {
			return centre.print(result, "")
		}
	}
	var text strings.Builder
	if len(result.Lagging) > 0 {
		text.WriteString(display.FormatStations(result.Lagging))
	}
	for _, lagging := range result.LaggingCentres {
		fmt.Fprintf(&text, "centre %s lags; its revision is %s\n", display.Escape(lagging.Name), display.Escape(cmp.Or(lagging.FleetRevision, "unknown")))
	}
	return errors.Join(centre.print(result, text.String()), &clientExitError{
		code: exitCodeFailure, message: fmt.Sprintf("%d of %d nodes lag after %v; one that stays behind while in contact has no publishing.signers, has refused the revision, "+
			"or has one that another centre has published", laggingCount, nodeCount, wait),
	})
}

// listLaggingCentres returns the other centres of published that listing does not show with its revision.
func listLaggingCentres(published *fleet.Fleet, listing *client.Fleet) []client.CentreState {
	lagging := []client.CentreState{}
	for _, centre := range published.ListCentres() {
		state := client.CentreState{Name: centre.Name}
		if index := slices.IndexFunc(listing.OtherCentres, func(other client.CentreState) bool { return other.Name == centre.Name }); index >= 0 {
			state = listing.OtherCentres[index]
		}
		if centre.Name != listing.Centre && state.FleetRevision != listing.FleetRevision {
			lagging = append(lagging, state)
		}
	}
	return lagging
}

func newFleetGetCommand() *cobra.Command {
	command := &cobra.Command{Use: "get", Short: "Print the fleet file that a control centre has in use", Args: cobra.NoArgs}
	return newClientCommand(command, func(ctx context.Context, centre *stationSession, _ []string) error {
		content, err := centre.GetFleetFile(ctx)
		if err != nil {
			return err
		}
		return centre.print(string(content), string(content))
	})
}
