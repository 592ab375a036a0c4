// Command gonogo runs a station, talks to one, and tests a fleet of them.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
)

// Exit codes of errors that have no ExitCode method.
const (
	exitCodeFailure = 1
	exitCodeUsage   = 2
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a clean shutdown; a second one ends the process.
	context.AfterFunc(ctx, stop)
	os.Exit(executeRoot(ctx, newRootCommand()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "gonogo",
		Short: "Joint go/no-go decisions over lossy links",
		Long: `gonogo lets a group of stations decide whether to act together over links that drop
messages. A decision ends by its deadline, and the probability that the group splits is
at most 1/R for R rounds, whatever the network drops.

` + rootHelpHint,
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	addCommands(root)
	requireDecimalFlags(root)
	return root
}

// executeRoot runs root, prints its error, if any, on one line, and returns the exit code.
func executeRoot(ctx context.Context, root *cobra.Command) int {
	root.InitDefaultCompletionCmd()
	root.InitDefaultHelpCmd()
	refuseUnknownSubcommands(root)
	// Cobra's errors have no type, so a usage error is one that precedes the command's RunE.
	started := false
	observeStart(root, &started)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return 0
	}
	code, message := exitCodeFailure, joinLines(err.Error())
	var coded interface{ ExitCode() int }
	switch {
	case errors.As(err, &coded) && coded.ExitCode() >= 0:
		code = coded.ExitCode()
	case !started:
		code, message = exitCodeUsage, fmt.Sprintf("%s (see %s --help)", message, command.CommandPath())
	}
	if message != "" {
		fmt.Fprintln(root.ErrOrStderr(), "gonogo:", message)
	}
	return code
}

// refuseUnknownSubcommands completes each command that only groups others. Without a RunE, cobra
// would ignore its arguments, print its help and exit with 0.
func refuseUnknownSubcommands(command *cobra.Command) {
	if command.Name() == "help" {
		command.Args = requireHelpTopic
	} else if !command.Runnable() {
		// Setting Args instead would turn off the root's suggestions.
		command.PreRunE = cobra.NoArgs
		command.RunE = func(cmd *cobra.Command, _ []string) error { return cmd.Help() }
	}
	for _, child := range command.Commands() {
		refuseUnknownSubcommands(child)
	}
}

// requireHelpTopic refuses args that name no command, for which cobra would exit with 0.
func requireHelpTopic(help *cobra.Command, args []string) error {
	topic, rest, err := help.Root().Find(args)
	if err == nil && topic.HasSubCommands() {
		err = cobra.NoArgs(topic, rest)
	}
	return err
}

// observeStart makes command and its descendants set *started when their RunE is called.
func observeStart(command *cobra.Command, started *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(cmd *cobra.Command, args []string) error {
			*started = true
			return run(cmd, args)
		}
	}
	for _, child := range command.Commands() {
		observeStart(child, started)
	}
}

// requireArguments accepts exactly one argument for each of names, and reports those that are missing or extra.
func requireArguments(names ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		switch {
		case len(args) < len(names):
			return fmt.Errorf("missing %s", strings.Join(names[len(args):], " and "))
		case len(args) > len(names):
			return fmt.Errorf("unexpected argument %q after %s; quote a value that contains spaces", args[len(names)], strings.Join(names, " and "))
		}
		return nil
	}
}

func joinLines(text string) string {
	return strings.NewReplacer("\n\n", "; ", "\n\t", " ", "\n", "; ").Replace(strings.TrimSpace(text))
}
