package main

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/pelham-grid/gonogo/client"
)

// heartbeatAnswers lets the switching program itself answer each heartbeat, whatever is between it and standard output.
type heartbeatAnswers struct {
	station *stationSession
	// sequence is the number of the last heartbeat that was printed.
	sequence uint64
	// lines is closed, after readError has been set, when the input ends.
	lines     chan string
	readError error
}

// isReadByProgram reports whether output is anything but a device such as a terminal. That it can be written proves nothing,
// since the reader may be a filter, or may follow a file.
func isReadByProgram(output io.Writer) bool {
	file, isFile := output.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err != nil || info.Mode()&fs.ModeCharDevice == 0
}

// startHeartbeatAnswers reads input until it or ctx ends.
func startHeartbeatAnswers(ctx context.Context, station *stationSession, input io.Reader) *heartbeatAnswers {
	answers := &heartbeatAnswers{station: station, lines: make(chan string)}
	go func() {
		defer close(answers.lines)
		scanner := bufio.NewScanner(input)
		for ctx.Err() == nil && scanner.Scan() {
			select {
			case answers.lines <- strings.TrimSpace(scanner.Text()):
			case <-ctx.Done():
			}
		}
		answers.readError = cmp.Or(ctx.Err(), scanner.Err(), io.EOF)
	}()
	return answers
}

// waitForAnswer prints the next heartbeat, and returns once its number has come back. It repeats the line,
// which a program that was restarted may have lost, and ignores every other answer.
func (a *heartbeatAnswers) waitForAnswer(ctx context.Context) error {
	a.sequence++
	expected := strconv.FormatUint(a.sequence, 10)
	for repeat, overdue := time.After(0), time.After(client.HeartbeatTimeout); ; {
		select {
		case <-overdue:
			fmt.Fprintf(a.station.stderr, "not counting as a controller until the switching program writes the line %q to this command's standard input\n", expected)
		case <-repeat:
			if err := a.station.print(map[string]any{"type": client.HeartbeatEvent, "sequence": a.sequence}, client.HeartbeatEvent+" "+expected+"\n"); err != nil {
				return err
			}
			repeat = time.After(client.HeartbeatInterval)
		case line, isOpen := <-a.lines:
			if !isOpen {
				return fmt.Errorf(`read the answer to heartbeat %s from standard input (see "gonogo events --help"): %w`, expected, a.readError)
			}
			if line == expected {
				return nil
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
