package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

const runningNodeTimeout = 5 * time.Second

// runningNode is what a reload cannot change.
type runningNode struct {
	name     string
	isCentre bool
}

// findRunningNode returns nil unless a node answers at the API address in configPath, to that file's token.
func findRunningNode(ctx context.Context, configPath string) *runningNode {
	config, err := stationFlags{configFile: configPath}.resolve()
	if err != nil {
		return nil
	}
	node, err := client.New(config)
	if err != nil {
		return nil
	}
	defer node.Close()
	ctx, cancel := context.WithTimeout(ctx, runningNodeTimeout)
	defer cancel()
	status, err := node.GetStatus(ctx)
	if err != nil {
		return nil
	}
	if _, err = node.ListStations(ctx); err != nil && client.GetErrorCode(err) != client.CodeNotFound {
		return nil
	}
	return &runningNode{name: status.Station, isCentre: err == nil}
}

// checkReloadable fails if the files are valid only for the next start, and the running node would refuse them.
func checkReloadable(ctx context.Context, configPath string) error {
	running := findRunningNode(ctx, configPath)
	if running == nil {
		return nil
	}
	config, err := daemon.LoadConfig(configPath)
	if err != nil {
		return err
	}
	stations, err := daemon.LoadFleet(&config)
	if errors.Is(err, daemon.ErrFetchDue) {
		return fmt.Errorf("%s is valid, but needs a restart: %w", configPath, err)
	} else if err != nil {
		return err
	}
	switch self := stations.FindByName(config.Station); {
	case self == nil || self.Name != running.name:
		return fmt.Errorf("%s is valid, but renaming the running node %q to %q needs a restart", configPath, running.name, config.Station)
	case self.IsCentre != running.isCentre:
		return fmt.Errorf("%s is valid, but changing the running node %q between station and control centre needs a restart", configPath, running.name)
	}
	return nil
}
