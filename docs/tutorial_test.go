package docs_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/internal/base/testutil"
)

// tutorialPrelude repeats a command after exit code 6 (busy), which a test machine that is short of CPU time can cause.
const tutorialPrelude = `set -eo pipefail
gonogo() {
  for _ in {1..30}; do
    command gonogo "$@" && return || exit_code=$?
    ((exit_code == 6)) || break
    sleep 1
  done
  return "$exit_code"
}
`

var (
	bashBlock = regexp.MustCompile("(?s)```bash\n(.*?)```")
	// exitCodeComment matches the end of a command that the page expects to fail.
	exitCodeComment = regexp.MustCompile(`# exits with (\d+)`)
)

// startTutorialFleet runs the page's fleet up command without loss, so that every outcome on the page is certain.
func startTutorialFleet(t *testing.T, page string, environment []string) {
	command := regexp.MustCompile(`(?m)^gonogo fleet up .*`).FindString(page)
	require.NotEmpty(t, command, "the fleet up command")
	process := exec.CommandContext(t.Context(), "bash", "-c", "exec "+command+" --set network.loss=0")
	process.Env, process.Stderr = environment, t.Output()
	process.Cancel = func() error { return process.Process.Signal(os.Interrupt) }
	output, err := process.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, process.Start())
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test has interrupted it.
	firstLine, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	require.Contains(t, firstLine, "are ready")
	go func() { _, _ = io.Copy(io.Discard, output) }() // Wait closes the pipe.
}

func TestTutorial(t *testing.T) {
	testutil.SkipIfShort(t)
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip(err)
	}
	page, err := os.ReadFile("start/tutorial.md")
	require.NoError(t, err)
	home := t.TempDir()
	output, err := exec.CommandContext(t.Context(), "go", "build", "-o", filepath.Join(home, "gonogo"), "../cmd/gonogo").CombinedOutput()
	require.NoError(t, err, "%s", output)
	environment := []string{"HOME=" + home, "PATH=" + home + ":" + os.Getenv("PATH")}
	startTutorialFleet(t, string(page), environment)

	var script strings.Builder
	for _, block := range bashBlock.FindAllStringSubmatch(string(page), -1) {
		script.WriteString(exitCodeComment.ReplaceAllString(block[1], "&& exit 1 || (($$? == $1))"))
	}
	shell := exec.CommandContext(t.Context(), "bash", "-c", tutorialPrelude+script.String())
	shell.Env = environment
	output, err = shell.CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Regexp(t, `(?s)confirmation +completed.*held up by +s0002.*retry of.*\nunconfirmed +s0002.*manual result +failed at s0002.*s0002 restarted`, string(output))
}
