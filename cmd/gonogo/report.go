//go:build !station

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/pelham-grid/gonogo/internal/testbed/check"
	"github.com/pelham-grid/gonogo/internal/testbed/history"
	"github.com/pelham-grid/gonogo/internal/testbed/report"
)

// reportFlags are the output files of sim, run and check.
type reportFlags struct {
	reportPath, historyPath, htmlPath string
}

// addFlags adds --report, --html and --history to command.
func (f *reportFlags) addFlags(command *cobra.Command) {
	f.addReportFlags(command)
	command.Flags().StringVar(&f.historyPath, "history", "", "write the history to `FILE` (compressed if it ends in .gz or .zst)")
}

func (f *reportFlags) addReportFlags(command *cobra.Command) {
	command.Flags().StringVar(&f.reportPath, "report", "", "write the JSON report to `FILE`")
	command.Flags().StringVar(&f.htmlPath, "html", "", "write the HTML report to `FILE`")
}

// validateOutputs finds, before a long run, an output that cannot be written or would overwrite
// another output or one of inputPaths.
func (f *reportFlags) validateOutputs(inputPaths ...string) error {
	used := map[string]bool{}
	for _, path := range inputPaths {
		used[filepath.Clean(path)] = true
	}
	for _, output := range []struct{ flag, path string }{{"history", f.historyPath}, {"report", f.reportPath}, {"html", f.htmlPath}} {
		if output.path == "" || output.path == os.DevNull {
			continue
		}
		if used[filepath.Clean(output.path)] {
			return fmt.Errorf("--%s: %s is also another input or output", output.flag, output.path)
		}
		used[filepath.Clean(output.path)] = true
		if _, err := os.Stat(filepath.Dir(output.path)); err != nil {
			return fmt.Errorf("--%s: %w", output.flag, err)
		}
	}
	return nil
}

// writeReports checks the collected history, writes the reports and prints the summary to out. It
// returns an error, for exit code 1, if there is a violation.
func (f *reportFlags) writeReports(out io.Writer, collector *check.Collector, options check.Options) error {
	result, err := collector.Check(options)
	if err != nil {
		return err
	}
	computed := report.New(result)
	err = errors.Join(computed.WriteSummary(out), writeOutput(f.reportPath, computed.WriteJSON), writeOutput(f.htmlPath, computed.WriteHTML))
	if computed.Violations > 0 {
		err = errors.Join(fmt.Errorf("check failed, violations: %d", computed.Violations), err)
	}
	return err
}

func writeOutput(path string, write func(io.Writer) error) error {
	if path == "" {
		return nil
	}
	var content bytes.Buffer
	if err := write(&content); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return os.WriteFile(path, content.Bytes(), 0o644)
}

// recording is the history.Sink of one sim or run. It writes the history file and feeds the checker.
type recording struct {
	history.Sink
	flags     *reportFlags
	writer    *history.Writer
	collector check.Collector
	hostCount atomic.Int64
}

// startRecording creates the history file. The caller appends the header entry, the others and the
// end entry, and then calls finish, also after an error or an interrupt.
func (f *reportFlags) startRecording() (*recording, error) {
	if err := f.validateOutputs(); err != nil {
		return nil, err
	}
	r := &recording{flags: f}
	r.Sink = r.collector.NewPart("this run")
	if f.historyPath != "" {
		var err error
		if r.writer, err = history.Create(f.historyPath); err != nil {
			return nil, err
		}
		r.Sink = history.Tee{r.writer, r.Sink}
	}
	return r, nil
}

// Append implements history.Sink.
func (r *recording) Append(entry *history.Entry) {
	if entry.Header != nil {
		r.hostCount.Store(int64(entry.Header.HostCount))
	}
	r.Sink.Append(entry)
}

// finish closes the history, writes the reports and prints the summary to out. It returns an error,
// for exit code 1, if a promise is broken or the history is incomplete. On one host of several it
// only closes the history, and prints how to merge the parts.
func (r *recording) finish(out io.Writer) error {
	var err error
	if r.writer != nil {
		err = r.writer.Close()
	}
	switch hostCount := r.hostCount.Load(); {
	case hostCount == 0:
		// The run failed before it began, and the caller has the cause.
		return err
	case hostCount == 1:
		return errors.Join(r.flags.writeReports(out, &r.collector, check.Options{Tolerance: check.DefaultTolerance}), err)
	case r.writer == nil:
		return fmt.Errorf("--history was not given, so this host's part of a run on %d hosts is lost", hostCount)
	case err != nil:
		return err
	default:
		_, err = fmt.Fprintf(out, "Wrote this host's history to %s. For the verdict and the reports, run gonogo check on all %d hosts' histories.\n",
			r.flags.historyPath, hostCount)
		return err
	}
}
