package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// state is everything that the controller needs after a restart.
type state struct {
	Stream    client.StreamState `json:"stream"`
	Interlock *interlock         `json:"interlock,omitempty"`
	// Switching is an execute that was received and may not have been carried out yet.
	Switching *client.Decision `json:"switching,omitempty"`
}

// interlock reserves the switchgear for one decision. No member executes after ExpiresAt.
type interlock struct {
	DecisionID string    `json:"decision_id"`
	ExpiresAt  time.Time `json:"expires_at"`
}

func (s *state) isInterlockFree() bool {
	return s.Interlock == nil || time.Now().After(s.Interlock.ExpiresAt)
}

func (s *state) holdsInterlock(decisionID string) bool {
	return s.Interlock != nil && s.Interlock.DecisionID == decisionID
}

func (s *state) releaseInterlock(decisionID string) {
	if s.holdsInterlock(decisionID) {
		s.Interlock = nil
	}
}

func (s *state) load(path string) error {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err == nil {
		err = json.Unmarshal(content, s)
	}
	if err != nil {
		return fmt.Errorf("load %s: %w", path, err)
	}
	return nil
}

// save replaces the file atomically and durably.
func (s *state) save(path string) error {
	content, err := json.Marshal(s)
	if err != nil {
		return err
	}
	if err := writeAndSync(path+".tmp", os.O_TRUNC, content); err != nil {
		return err
	}
	if err := os.Rename(path+".tmp", path); err != nil {
		return err
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func writeAndSync(path string, openFlag int, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|openFlag, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Sync(), file.Close())
}
