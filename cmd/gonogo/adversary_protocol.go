//go:build !station

package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/base/clock"
	"github.com/pelham-grid/gonogo/internal/station/engine"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/sim"
	"github.com/pelham-grid/gonogo/internal/testbed/textbook"
	"github.com/pelham-grid/gonogo/internal/testbed/twophase"
)

const productProtocol = string(history.ProtocolGonogo)

// engineFactory is the type of sim.Config.NewEngine.
type engineFactory = func(int, clock.Now, engine.Config) (sim.Engine, error)

// protocolFlag selects what simulated stations run. It implements pflag.Value.
type protocolFlag struct {
	name string
	// newEngine is nil for the production engine.
	newEngine engineFactory
}

func (f *protocolFlag) addFlags(command *cobra.Command) {
	f.name = productProtocol
	command.Flags().Var(f, "protocol", "simulate `NAME`: gonogo, or for comparison two-phase (commit with retries) or textbook (level flooding)")
}

func (f *protocolFlag) Set(name string) error {
	switch name {
	case productProtocol:
		f.newEngine = nil
	case string(history.ProtocolTwoPhase):
		f.newEngine = twophase.NewEngine
	case string(history.ProtocolTextbook):
		f.newEngine = textbook.NewEngine
	default:
		return fmt.Errorf("expected %s, two-phase or textbook", productProtocol)
	}
	f.name = name
	return nil
}

func (f *protocolFlag) String() string { return f.name }

func (f *protocolFlag) Type() string { return "string" }
