package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestEveryCommandGroupRefusesAnUnknownSubcommand(t *testing.T) {
	var visit func(group *cobra.Command)
	visit = func(group *cobra.Command) {
		// A Use of several words declares arguments.
		if group.HasSubCommands() && !strings.Contains(group.Use, " ") {
			path := strings.Fields(group.CommandPath())[1:]
			for _, suffix := range [][]string{{"delete", "name"}, {""}, {"--", group.Commands()[0].Name()}} {
				t.Run(strings.Join(append(path, suffix...), " "), func(t *testing.T) {
					requireCommand(t, exitCodeUsage, "unknown command", append(path, suffix...)...)
				})
			}
		}
		for _, child := range group.Commands() {
			visit(child)
		}
	}
	root := newRootCommand()
	root.InitDefaultCompletionCmd()
	visit(root)
	requireCommand(t, exitCodeUsage, "Did you mean this? token", "tokn")
	requireCommand(t, 0, "Available Commands", "token")
	requireCommand(t, 0, "bash completion", "completion", "bash")
}

func TestHelpRefusesAnUnknownTopic(t *testing.T) {
	requireCommand(t, exitCodeUsage, `unknown command "nosuch"`, "help", "nosuch")
	requireCommand(t, exitCodeUsage, `unknown command "nosuch"`, "help", "token", "nosuch")
	requireCommand(t, 0, "Usage:", "help", "token", "revoke")
	requireCommand(t, 0, "Usage:", "help")
}
