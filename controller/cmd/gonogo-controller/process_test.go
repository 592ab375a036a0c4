package main

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/client"
)

func TestStandbyTakesOverWithTheCurrentConfiguration(t *testing.T) {
	t.Parallel()
	const equipment = "equipment: {Q1: {simulated: {positions: [open, closed]}}, Q8: {simulated: {positions: [closed, open]}}}\n"
	g := startStations(t, 2)
	g[0].startController()
	g[1].writeConfig(equipment + "actions: {close tie: {members: any, set: {Q1: closed}}}")
	g[1].startController()
	primary := g[1].controller
	g[1].startController()
	g[1].controller.waitForOutput(t, "on standby")
	g[1].writeConfig(equipment + "actions: {close tie: {members: any, set: {Q1: closed}, require: {Q8: open}}}")
	primary.kill()
	g[1].controller.waitForOutput(t, "started")
	g.requireRefusal(g.propose("close tie"), "Q8: the position is closed")
}

func TestReaderOfTheLogCannotStopTheController(t *testing.T) {
	t.Parallel()
	g := startStations(t, 2)
	for index, s := range g {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		defer writer.Close()
		if index == 0 {
			require.NoError(t, reader.Close())
		} else {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(time.Second)))
			_, err = writer.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded, "filling the pipe")
		}
		s.controller = &process{Cmd: newCommand(os.Args[0], s.arguments...)}
		s.controller.Stderr = writer
		require.NoError(t, s.controller.Start())
		defer s.controller.kill()
		s.waitForController()
	}
	g.requireConfirmation(g.propose("close tie"), client.ConfirmationCompleted)
}
