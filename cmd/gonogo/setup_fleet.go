package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func newFleetBuildCommand() *cobra.Command {
	var outputPath string
	command := &cobra.Command{
		Use:   "build STATIONS.csv --out FLEET",
		Short: "Build a fleet file from a station list",
		Long: `Build a fleet file from a station list that a spreadsheet exported as CSV.

Required columns: name, address, public_key.
Optional columns: tower, tower_rate, latitude and longitude (or x and y), link_class,
link_rate, link_delay, metered, relay_only, centre.

Always build over the current fleet file: stations then keep their IDs, and the ID of a
removed station is never used again.`,
		Args: requireArguments("STATIONS.csv"),
		RunE: func(cmd *cobra.Command, args []string) error { return buildFleetFile(cmd, args[0], outputPath) },
	}
	command.Flags().StringVar(&outputPath, "out", "", "fleet `file` to create or update")
	cobra.CheckErr(command.MarkFlagRequired("out"))
	return command
}

func buildFleetFile(cmd *cobra.Command, listPath, outputPath string) error {
	previous, err := fleet.Load(outputPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("refusing to overwrite --out, whose station IDs cannot be read: %w", err)
	}
	list, err := os.Open(listPath)
	if err != nil {
		return fmt.Errorf("station list: %w", err)
	}
	defer list.Close()
	built, ignoredColumns, err := fleet.Build(list, previous)
	if invalid, isInvalid := errors.AsType[*fleet.InvalidError](err); isInvalid && len(invalid.Problems) > 1 {
		for _, problem := range invalid.Problems {
			fmt.Fprintf(cmd.ErrOrStderr(), "%s: %s\n", listPath, problem)
		}
		err = fmt.Errorf("%d errors; %s was not written", len(invalid.Problems), outputPath)
	}
	if err != nil {
		return fmt.Errorf("station list %s: %w", listPath, err)
	}
	if len(ignoredColumns) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: ignored unknown columns %q\n", ignoredColumns)
	}
	if err := checkReachability(built, false); err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "warning: gonogo fleet check will fail: %s\n", joinLines(err.Error()))
	}
	if err := fleet.Save(outputPath, built); err != nil {
		return err
	}
	if previous != nil {
		printFleetChanges(cmd.OutOrStdout(), previous, built)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "wrote %s: %s\n", outputPath, summarizeFleet(built))
	return nil
}

func printFleetChanges(output io.Writer, previous, built *fleet.Fleet) {
	for _, station := range previous.Stations() {
		if built.FindByID(station.ID) == nil {
			fmt.Fprintf(output, "removed %s (ID %d)\n", station.Name, station.ID)
		}
	}
	for _, station := range built.Stations() {
		switch old := previous.FindByID(station.ID); {
		case old == nil:
			fmt.Fprintf(output, "added %s (ID %d)\n", station.Name, station.ID)
		case old.Name != station.Name:
			fmt.Fprintf(output, "renamed %s to %s (ID %d)\n", old.Name, station.Name, station.ID)
		case old.PublicKey != station.PublicKey:
			fmt.Fprintf(output, "re-keyed %s (ID %d)\n", station.Name, station.ID)
		case *old != station:
			fmt.Fprintf(output, "updated %s (ID %d)\n", station.Name, station.ID)
		}
	}
}

func summarizeFleet(f *fleet.Fleet) string {
	towers := make(map[string]bool)
	relayCount, locatedCount := 0, 0
	for _, station := range f.Stations() {
		if station.Tower.Name != "" {
			towers[station.Tower.Name] = true
		}
		if station.RelayOnly {
			relayCount++
		}
		if station.HasLocation {
			locatedCount++
		}
	}
	return fmt.Sprintf("stations %d (relay-only %d, control centres %d, with a location %d), towers %d, revision %v",
		len(f.Stations()), relayCount, len(f.ListCentres()), locatedCount, len(towers), f.GetRevision())
}

func newFleetCheckCommand() *cobra.Command {
	var stationName, keyPath string
	var isDualStack bool
	command := &cobra.Command{
		Use:   "check FLEET",
		Short: "Validate a fleet file, and optionally a station's private key against it",
		Args:  requireArguments("FLEET"),
		RunE: func(cmd *cobra.Command, args []string) error {
			f, err := fleet.Load(args[0])
			if err != nil {
				return err
			}
			err = checkReachability(f, isDualStack)
			if cmd.Flags().Changed("key") {
				err = errors.Join(err, checkStationKey(f, stationName, keyPath))
			}
			if err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is valid: %s\n", args[0], summarizeFleet(f))
			return nil
		},
	}
	command.Flags().StringVar(&stationName, "station", "", "`name` of the station whose key to check")
	command.Flags().StringVar(&keyPath, "key", "", "private key `file` of that station")
	command.Flags().BoolVar(&isDualStack, "dual-stack", false, "every host has both IPv4 and IPv6, so the fleet may mix them")
	command.MarkFlagsRequiredTogether("station", "key")
	return command
}

func checkReachability(f *fleet.Fleet, isDualStack bool) error {
	err := f.CheckLoopbackAddresses()
	if familyErr := f.CheckAddressFamilies(); familyErr != nil && !isDualStack {
		err = errors.Join(err, fmt.Errorf("%w; use one family, or run gonogo fleet check with --dual-stack if every host has both", familyErr))
	}
	return err
}

func checkStationKey(f *fleet.Fleet, stationName, keyPath string) error {
	station := f.FindByName(stationName)
	if station == nil {
		return fmt.Errorf("station %q is not in the fleet", stationName)
	}
	key, err := fleet.LoadPrivateKey(keyPath)
	if err != nil {
		return err
	}
	if public := key.DerivePublicKey(); public != station.PublicKey {
		return fmt.Errorf("%s has public key %v, but the fleet lists %v for station %q", keyPath, public, station.PublicKey, stationName)
	}
	return nil
}
