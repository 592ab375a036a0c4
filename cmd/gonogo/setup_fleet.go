package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/base/durable"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// A build may remove the larger of these without --confirm-removals. More is typical of a filtered or cut-off list.
const (
	maxUnconfirmedRemovals       = 2
	maxUnconfirmedRemovalPercent = 5
)

type fleetBuildOptions struct {
	outputPath            string
	confirmedRemovalCount int
}

func newFleetBuildCommand() *cobra.Command {
	var options fleetBuildOptions
	command := &cobra.Command{
		Use:   "build STATIONS.csv --out FLEET",
		Short: "Build a fleet file from a station list",
		Long: `Build a fleet file from a station list that a spreadsheet exported as CSV.

Required columns: name, address, public_key.
Optional columns: tower, tower_rate, latitude and longitude (or x and y), link_class,
link_rate, link_delay, metered, relay_only, centre, and the backup_ columns of a second link.

Always build over the current fleet file: stations then keep their IDs, and nodes accept
the result. The replaced file is kept in FLEET.backups. To undo a build, build again from the
earlier list or from a backup: a removed station that returns with its key gets its ID back.`,
		Args: requireArguments("STATIONS.csv"),
		RunE: func(cmd *cobra.Command, args []string) error { return buildFleetFile(cmd, args[0], options) },
	}
	command.Flags().StringVar(&options.outputPath, "out", "", "fleet `file` to create or update")
	command.Flags().IntVar(&options.confirmedRemovalCount, "confirm-removals", 0,
		fmt.Sprintf("`count` of stations that the list removes, if over %d and over %d%% of the fleet", maxUnconfirmedRemovals, maxUnconfirmedRemovalPercent))
	cobra.CheckErr(command.MarkFlagRequired("out"))
	return command
}

func buildFleetFile(cmd *cobra.Command, listPath string, options fleetBuildOptions) error {
	outputPath := options.outputPath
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
	if previous != nil && !previous.Equal(built) {
		if err := checkRemovals(cmd.ErrOrStderr(), previous, built, options); err != nil {
			return err
		}
		backupPath, err := backUpFleetFile(outputPath, previous)
		if err != nil {
			return fmt.Errorf("%s was not written, because its backup failed: %w", outputPath, err)
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "the previous fleet file is in %s\n", backupPath)
	}
	if err := fleet.Save(outputPath, built); err != nil {
		return err
	}
	if previous != nil {
		printFleetChanges(cmd.OutOrStdout(), previous, built)
	}
	fmt.Fprintf(cmd.OutOrStdout(), "wrote %s: %s\n", outputPath, summarizeFleet(built))
	if built.ListSigners() != nil && built.GetSignedFile() == nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "%s is not signed yet; run gonogo fleet sign\n", outputPath)
	}
	return nil
}

// checkRemovals lists the removed stations on output if their count needs a confirmation that options lacks.
func checkRemovals(output io.Writer, previous, built *fleet.Fleet, options fleetBuildOptions) error {
	removed, previousCount := previous.ListAbsentFrom(built), len(previous.Stations())
	if len(removed) == options.confirmedRemovalCount || len(removed) <= max(maxUnconfirmedRemovals, previousCount*maxUnconfirmedRemovalPercent/100) {
		return nil
	}
	for _, station := range removed {
		fmt.Fprintf(output, "would remove %s (ID %d)\n", station.Name, station.ID)
	}
	return fmt.Errorf("the list removes %d of %d stations, so %s was not written; export it without a filter, or pass --confirm-removals %[1]d",
		len(removed), previousCount, options.outputPath)
}

// backUpFleetFile copies the file at path, which holds content, and returns the copy's path.
func backUpFleetFile(path string, content *fleet.Fleet) (string, error) {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return "", err
	}
	original, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	backupPath := filepath.Join(path+".backups", fmt.Sprintf("%06d-%v.csv", content.GetSerial(), content.GetRevision()))
	if err := os.MkdirAll(filepath.Dir(backupPath), 0o755); err != nil {
		return "", err
	}
	return backupPath, durable.ReplaceFile(backupPath, original, 0o644)
}

func printFleetChanges(output io.Writer, previous, built *fleet.Fleet) {
	for _, station := range previous.ListAbsentFrom(built) {
		fmt.Fprintf(output, "removed %s (ID %d)\n", station.Name, station.ID)
	}
	for _, station := range built.Stations() {
		switch old := previous.FindByID(station.ID); {
		case old == nil && previous.HasIssuedID(station.ID):
			fmt.Fprintf(output, "restored %s (ID %d), with the key that it had at its removal\n", station.Name, station.ID)
		case old == nil && previous.IsReplacedKey(station.PublicKey):
			fmt.Fprintf(output, "restored a replaced key as %s (ID %d)\n", station.Name, station.ID)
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
	return fmt.Sprintf("stations %d (relay-only %d, control centres %d, with a location %d), towers %d, serial %d, revision %v",
		len(f.Stations()), relayCount, len(f.ListCentres()), locatedCount, len(towers), f.GetSerial(), f.GetRevision())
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
			if signed := f.GetSignedFile(); signed != nil && signed.Verify(f.ListSigners()) != nil {
				err = errors.Join(err, fmt.Errorf("%s has changed since it was signed", args[0]))
			}
			if cmd.Flags().Changed("key") {
				err = errors.Join(err, checkStationKey(f, stationName, keyPath))
			}
			if err != nil {
				return err
			}
			if shortage := describeWiredRelayShortage(f); shortage != "" {
				fmt.Fprintf(cmd.ErrOrStderr(), "warning: %s\n", shortage)
			}
			fmt.Fprintf(cmd.OutOrStdout(), "%s is valid: %s\n", args[0], summarizeFleet(f))
			for _, signer := range f.ListSigners() {
				fmt.Fprintln(cmd.OutOrStdout(), "signer", signer)
			}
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
