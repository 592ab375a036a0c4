package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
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
	confirmedRemovalCount int
	isDryRun              bool
	wait                  time.Duration
}

// publishResult is what --json prints.
type publishResult struct {
	client.Publication
	StationCount int                   `json:"station_count"`
	Lagging      []client.StationState `json:"lagging"`
}

func newFleetPublishCommand() *cobra.Command {
	var options fleetPublishOptions
	command := &cobra.Command{
		Use:   "publish FLEET",
		Short: "Hand a signed fleet file to a control centre, which spreads it to every station",
		Long: `Hand a signed fleet file to a control centre, which spreads it to every station.

It shows what changes, and asks before it removes a station or a signer. It then shows the
progress, and fails with a list of the stations that lag after --wait. Those still catch up.
Run it again with the same file to see who lags now.`,
		Args: requireArguments("FLEET"),
	}
	flags := command.Flags()
	flags.IntVar(&options.confirmedRemovalCount, "confirm-removals", 0, "`count` of stations and signers that the file removes, in place of the question")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "only show what would change")
	flags.DurationVar(&options.wait, "wait", 90*time.Second, "how long to wait for every station; 0s returns once the centre has saved the file")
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
	removalCount := printPublication(progress, current, next)
	if options.isDryRun {
		return nil
	}
	if err := confirmRemovals(centre.stderr, input, removalCount, options.confirmedRemovalCount); err != nil {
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
	return followPublication(ctx, centre, progress, publication, options.wait)
}

// printPublication prints the changes, and returns how many stations and signers they remove.
func printPublication(output io.Writer, current, next *fleet.Fleet) (removalCount int) {
	fmt.Fprintf(output, "from serial %d to serial %d:\n", current.GetSerial(), next.GetSerial())
	printFleetChanges(output, current, next)
	removalCount = printSignerChanges(output, current, next) + len(current.ListAbsentFrom(next))
	for _, station := range next.Stations() {
		if old := current.FindByID(station.ID); old != nil && (old.Name != station.Name || old.PublicKey != station.PublicKey || old.IsCentre != station.IsCentre) {
			fmt.Fprintf(output, "%s lags until it is restarted with its new name, key or role\n", station.Name)
		}
	}
	return removalCount
}

func confirmRemovals(prompt io.Writer, input io.Reader, removalCount, confirmedCount int) error {
	if removalCount == confirmedCount {
		return nil
	} else if confirmedCount != 0 {
		return newClientUsageError("--confirm-removals is %d, but the file removes %d; nothing was published", confirmedCount, removalCount)
	}
	fmt.Fprintf(prompt, "Publish the %d removals above? Type yes: ", removalCount)
	answer, _ := bufio.NewReader(input).ReadString('\n') // Without input the answer is no.
	if !strings.EqualFold(strings.TrimSpace(answer), "yes") {
		fmt.Fprintln(prompt)
		return newClientUsageError("nothing was published; answer yes, or pass --confirm-removals %d", removalCount)
	}
	return nil
}

// followPublication outlasts a restart of the centre.
func followPublication(ctx context.Context, centre *stationSession, progress io.Writer, publication client.Publication, wait time.Duration) error {
	result, startedAt, printedCount := publishResult{Publication: publication}, time.Now(), -1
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
		if count := result.StationCount - len(result.Lagging); count != printedCount {
			fmt.Fprintf(progress, "%d of %d stations have it after %v\n", count, result.StationCount, time.Since(startedAt).Round(time.Second))
			printedCount = count
		}
		if len(result.Lagging) == 0 {
			return centre.print(result, "")
		}
	}
	return errors.Join(centre.print(result, display.FormatStations(result.Lagging)), &clientExitError{
		code: exitCodeFailure, message: fmt.Sprintf("%d of %d stations lag after %v; each catches up when it is reachable", len(result.Lagging), result.StationCount, wait),
	})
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
