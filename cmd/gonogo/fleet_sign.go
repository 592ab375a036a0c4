package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

type fleetSignOptions struct {
	keyPath                      string
	addedSigners, removedSigners []string
	areSignersLost               bool
}

func newFleetSignCommand() *cobra.Command {
	var options fleetSignOptions
	command := &cobra.Command{
		Use:   "sign FLEET --key SIGNING_KEY",
		Short: "Sign a fleet file, and optionally change the keys that may sign it",
		Long: `Sign a fleet file in place, with a key from "gonogo keygen --signing". It needs no network.

The file lists its signers: the keys that may sign it and its successors. The first signature
makes its key a signer. Add a spare then, so that the loss of one key is survivable.
A change of the signers raises the serial number, and takes effect where it is published.`,
		Args: requireArguments("FLEET"),
		RunE: func(cmd *cobra.Command, args []string) error { return signFleetFile(cmd, args[0], options) },
	}
	flags := command.Flags()
	flags.StringVar(&options.keyPath, "key", "", "`file` of the signing key")
	flags.StringSliceVar(&options.addedSigners, "add-signer", nil, "public `keys` to make signers")
	flags.StringSliceVar(&options.removedSigners, "remove-signer", nil, "public `keys` of signers to remove, other than that of --key")
	flags.BoolVar(&options.areSignersLost, "all-signers-lost", false, "replace all signers without one of their keys; every node then needs a new publishing.signers")
	cobra.CheckErr(command.MarkFlagRequired("key"))
	return command
}

func signFleetFile(cmd *cobra.Command, path string, options fleetSignOptions) error {
	previous, err := fleet.Load(path)
	if err != nil {
		return err
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	key, err := fleet.LoadSigningKey(options.keyPath)
	if err != nil {
		return err
	}
	signers, err := options.chooseSigners(previous.ListSigners(), key.DeriveSigner())
	if err != nil {
		return err
	}
	if len(options.removedSigners) > 0 && previous.HasListedWithOthers(signers) {
		return errors.New("--remove-signer needs --add-signer with a new key of gonogo keygen --signing; otherwise a node with an empty disk could still trust the removed key")
	}
	signed, err := fleet.Sign(content, key, signers)
	if err != nil {
		return fmt.Errorf("sign %s: %w", path, err)
	}
	if signed.GetSerial() != previous.GetSerial() {
		if _, err := backUpFleetFile(path, previous); err != nil {
			return fmt.Errorf("%s was not written, because its backup failed: %w", path, err)
		}
	}
	if err := fleet.Save(path, signed); err != nil {
		return err
	}
	printSignerChanges(cmd.OutOrStdout(), previous, signed)
	fmt.Fprintf(cmd.OutOrStdout(), "signed %s: %s\n", path, summarizeFleet(signed))
	if len(signed.ListSigners()) == 1 {
		fmt.Fprintln(cmd.ErrOrStderr(), "warning: if this only signing key is lost, every node needs a visit; add a spare with --add-signer")
	}
	return nil
}

func (o *fleetSignOptions) chooseSigners(signers []fleet.Signer, own fleet.Signer) ([]fleet.Signer, error) {
	if len(signers) == 0 || o.areSignersLost {
		signers = []fleet.Signer{own}
	} else if !slices.Contains(signers, own) {
		return nil, fmt.Errorf("%s has the public key %v, but the file's signers are %v; sign with one of those", o.keyPath, own, signers)
	}
	for _, text := range o.removedSigners {
		switch signer, err := fleet.ParseSigner(text); {
		case err != nil:
			return nil, fmt.Errorf("--remove-signer %w", err)
		case signer == own:
			return nil, fmt.Errorf("--remove-signer names the key in %s; sign with another signer's key", o.keyPath)
		case !slices.Contains(signers, signer):
			return nil, fmt.Errorf("--remove-signer %v is none of the file's signers, which are %v", signer, signers)
		default:
			signers = slices.DeleteFunc(signers, func(other fleet.Signer) bool { return other == signer })
		}
	}
	for _, text := range o.addedSigners {
		signer, err := fleet.ParseSigner(text)
		if err != nil {
			return nil, fmt.Errorf("--add-signer %w", err)
		} else if !slices.Contains(signers, signer) {
			signers = append(signers, signer)
		}
	}
	return signers, nil
}

// printSignerChanges returns how many signers next has removed.
func printSignerChanges(output io.Writer, previous, next *fleet.Fleet) (removedCount int) {
	for _, signer := range previous.ListSigners() {
		if !slices.Contains(next.ListSigners(), signer) {
			fmt.Fprintf(output, "removed signer %v\n", signer)
			removedCount++
		}
	}
	for _, signer := range next.ListSigners() {
		if !slices.Contains(previous.ListSigners(), signer) {
			fmt.Fprintf(output, "added signer %v\n", signer)
		}
	}
	return removedCount
}
