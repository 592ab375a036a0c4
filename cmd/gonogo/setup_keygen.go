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
	var showOnly, isSigning bool
	command := &cobra.Command{
		Use:   "keygen KEY_FILE",
		Short: "Create a station's private key and print its public key",
		Long: `Create a station's private key with mode 0600, and print its public key for the station
list. Run it on the station, so that the private key never leaves it. An existing file is
never overwritten.

With --signing, create a key for "gonogo fleet sign" instead. Keep that one offline.`,
		Args: requireArguments("KEY_FILE"),
		RunE: func(cmd *cobra.Command, args []string) error {
			publicKey, err := obtainPublicKey(args[0], isSigning, showOnly)
			if errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s exists and is never overwritten; --show prints its public key", args[0])
			} else if err != nil {
				return err
			}
			_, err = fmt.Fprintln(cmd.OutOrStdout(), publicKey)
			return err
		},
	}
	command.Flags().BoolVar(&showOnly, "show", false, "print the public key of an existing KEY_FILE")
	command.Flags().BoolVar(&isSigning, "signing", false, "KEY_FILE is a key that signs fleet files")
	return command
}

// obtainPublicKey loads the key file at path if isExisting, and otherwise creates it.
func obtainPublicKey(path string, isSigning, isExisting bool) (fmt.Stringer, error) {
	switch {
	case isExisting && isSigning:
		key, err := fleet.LoadSigningKey(path)
		return key.DeriveSigner(), err
	case isExisting:
		key, err := fleet.LoadPrivateKey(path)
		return key.DerivePublicKey(), err
	}
	key, err := fleet.GeneratePrivateKey(rand.Reader)
	if err != nil {
		return nil, err
	} else if isSigning {
		return fleet.SigningKey(key).DeriveSigner(), fleet.WriteSigningKey(path, fleet.SigningKey(key))
	}
	return key.DerivePublicKey(), fleet.WritePrivateKey(path, key)
}
