package main

import (
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
	"github.com/pelham-grid/gonogo/internal/link/session"
	"github.com/pelham-grid/gonogo/internal/storage/store"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the versions of the program and of its wire, disk and fleet file formats",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			moduleVersion := "(unknown)"
			if info, ok := debug.ReadBuildInfo(); ok {
				moduleVersion = info.Main.Version
			}
			_, err := fmt.Fprintf(cmd.OutOrStdout(), "gonogo %s\n%s %s/%s, %s build\nwire version %d\ndisk version %d\nfleet file version %d\n",
				moduleVersion, runtime.Version(), runtime.GOOS, runtime.GOARCH, buildName, session.WireVersion, store.FormatVersion, fleet.FileVersion)
			return err
		},
	}
}
