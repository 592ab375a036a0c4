package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

func newKeygenCommand() *cobra.Command {
	var showOnly bool
	command := &cobra.Command{
		Use:   "keygen KEY_FILE",
		Short: "Create a station's private key and print its public key",
		Long: `Create a station's private key with mode 0600, and print its public key for the station
list. Run it on the station, so that the private key never leaves it. An existing file is
never overwritten.`,
		Args: requireArguments("KEY_FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			obtainKey := createPrivateKeyFile
			if showOnly {
				obtainKey = fleet.LoadPrivateKey
			}
			key, err := obtainKey(args[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), key.DerivePublicKey())
			return err
		},
	}
	command.Flags().BoolVar(&showOnly, "show", false, "print the public key of an existing KEY_FILE")
	return command
}

func createPrivateKeyFile(path string) (fleet.PrivateKey, error) {
	key, err := fleet.GeneratePrivateKey(rand.Reader)
	if err == nil {
		err = fleet.WritePrivateKey(path, key)
	}
	if errors.Is(err, fs.ErrExist) {
		err = fmt.Errorf("%s exists and is never overwritten; --show prints its public key", path)
	}
	return key, err
}
