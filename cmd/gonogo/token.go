package main

import (
	"fmt"
	"io"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/server/access"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

func newTokenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "token",
		Short: "Create, list and revoke named API tokens",
		Long: `Create, list and revoke the named API tokens in a node's api.tokens_file.
A running node reads the file again on SIGHUP (systemctl reload gonogo).`,
	}
	configPath := command.PersistentFlags().StringP("config", "c", getDefaultConfigFile(), "configuration `file` ($GONOGO_CONFIG)")
	addCommand := func(added *cobra.Command, run func(cmd *cobra.Command, tokensFile string, args []string) error) {
		added.RunE = func(cmd *cobra.Command, args []string) error {
			config, err := daemon.LoadConfig(*configPath)
			if err != nil {
				return err
			}
			return run(cmd, config.API.TokensFile, args)
		}
		command.AddCommand(added)
	}
	create := &cobra.Command{
		Use: "create NAME --scopes SCOPES", Short: "Create a token and print its secret, which is stored nowhere", Args: requireArguments("NAME"),
		Example: "  gonogo token create prometheus --scopes observe",
	}
	scopes := create.Flags().StringSlice("scopes", nil, "some of observe, operate, control and administer, separated by commas")
	cobra.CheckErr(create.MarkFlagRequired("scopes"))
	addCommand(create, func(cmd *cobra.Command, tokensFile string, args []string) error {
		return createToken(cmd, tokensFile, args[0], *scopes)
	})
	addCommand(&cobra.Command{Use: "list", Short: "List the named tokens and their scopes", Args: cobra.NoArgs}, listTokens)
	addCommand(&cobra.Command{Use: "revoke NAME", Short: "Remove a token", Args: requireArguments("NAME")}, revokeToken)
	return command
}

const reloadReminder = "Reload the node (SIGHUP) to apply the change."

func createToken(cmd *cobra.Command, tokensFile, name string, scopeNames []string) error {
	var scopes []access.Scope
	for _, scope := range scopeNames {
		scopes = append(scopes, access.Scope(strings.ToLower(strings.TrimSpace(scope))))
	}
	token, secret, err := access.GenerateToken(name, scopes)
	if err != nil {
		return err
	}
	if err := restrictOutputFile(cmd.OutOrStdout()); err != nil {
		return fmt.Errorf("standard output is a file that other users can read, so no token was created: %w", err)
	}
	err = access.UpdateFile(tokensFile, func(tokens []access.Token) ([]access.Token, error) {
		if slices.ContainsFunc(tokens, func(other access.Token) bool { return other.Name == name }) {
			return nil, fmt.Errorf("%s already has a token named %q; revoke it first", tokensFile, name)
		}
		return append(tokens, token), nil
	})
	if err != nil {
		return err
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Added %q to %s. %s\n", name, tokensFile, reloadReminder)
	_, err = fmt.Fprintln(cmd.OutOrStdout(), secret)
	return err
}

// restrictOutputFile takes the access of other users from a regular file, which a shell's redirection usually grants.
func restrictOutputFile(output io.Writer) error {
	file, isFile := output.(*os.File)
	if !isFile {
		return nil
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Mode().Perm()&0o077 == 0 {
		return err
	}
	return file.Chmod(info.Mode().Perm() &^ 0o077)
}

func listTokens(cmd *cobra.Command, tokensFile string, _ []string) error {
	tokens, err := access.ReadFile(tokensFile)
	for _, token := range tokens {
		fmt.Fprintf(cmd.OutOrStdout(), "%s\t%v\n", token.Name, token.Scopes)
	}
	return err
}

func revokeToken(cmd *cobra.Command, tokensFile string, args []string) error {
	err := access.UpdateFile(tokensFile, func(tokens []access.Token) ([]access.Token, error) {
		index := slices.IndexFunc(tokens, func(token access.Token) bool { return token.Name == args[0] })
		if index < 0 {
			return nil, fmt.Errorf("%s has no token named %q", tokensFile, args[0])
		}
		return slices.Delete(tokens, index, index+1), nil
	})
	if err == nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "Removed %q from %s. %s\n", args[0], tokensFile, reloadReminder)
	}
	return err
}
