//go:build !station

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/testbed/demo"
	"github.com/pelham-grid/gonogo/internal/testbed/runner"
)

func newDemoCommand() *cobra.Command {
	var outputs reportFlags
	command := &cobra.Command{
		Use:   "demo",
		Short: "Watch 32 real stations decide through 20% loss, a veto and a crash",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			world, err := demo.NewWorld()
			if err != nil {
				return err
			}
			out := cmd.OutOrStdout()
			options := runner.Options{Config: newTestbedConfig(world, "", cmd.ErrOrStderr()), Sink: demo.NewNarrator(world, out), Quiet: true}
			if err := runAndReport(cmd.Context(), options, &outputs, out); err != nil {
				return err
			}
			_, err = fmt.Fprintln(out, "\nNext: \"gonogo fleet up\" starts a fleet that you can operate by hand.")
			return err
		},
	}
	outputs.addFlags(command)
	return command
}
