// Command gonogo-controller connects a gonogo station to Modbus TCP, IEC 60870-5-104 or simulated equipment. See docs/integrating/controller.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/control"
)

const usage = `Usage:
  gonogo-controller --config FILE [--check]
  gonogo-controller --token-file FILE --directory DIRECTORY [--api ADDRESS] [--ca-file FILE]

The first form operates the equipment that FILE describes. The second, for trials, accepts
every action and only writes it to operations.log.

`

func main() {
	var trial config.Config
	configPath := flag.String("config", "", "YAML `file` that maps actions to equipment")
	isCheck := flag.Bool("check", false, "read the station and every device, operate nothing, and exit")
	flag.StringVar(&trial.API, "api", config.DefaultAPI, "the station's API `address`")
	flag.StringVar(&trial.TokenFile, "token-file", "", "`file` that holds the API token")
	flag.StringVar(&trial.CAFile, "ca-file", "", "PEM `file` of the certificates to trust for an https address (default: the system's)")
	flag.StringVar(&trial.Directory, "directory", "", "`directory` for the controller's state")
	flag.Usage = func() {
		fmt.Fprint(os.Stderr, usage)
		flag.PrintDefaults()
	}
	flag.Parse()
	hasTrialFlag := false
	flag.Visit(func(given *flag.Flag) { hasTrialFlag = hasTrialFlag || given.Name != "config" && given.Name != "check" })
	if flag.NArg() > 0 || *configPath != "" && hasTrialFlag || *configPath == "" && (trial.TokenFile == "" || trial.Directory == "") {
		flag.Usage()
		os.Exit(2)
	}
	// Otherwise a closed reader of the log ends the process, possibly during a pulse.
	signal.Ignore(syscall.SIGPIPE)
	logOutput := startLogQueue(os.Stderr)
	log.SetOutput(logOutput)
	exitCode := 0
	if err := run(*configPath, &trial, *isCheck); err != nil && !errors.Is(err, context.Canceled) {
		fmt.Fprintln(logOutput, "gonogo-controller:", err)
		exitCode = 1
	}
	logOutput.flushLines()
	os.Exit(exitCode)
}

// run uses trial only if configPath is empty.
func run(configPath string, trial *config.Config, isCheck bool) error {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	settings, station, err := loadFiles(configPath, trial)
	if err != nil {
		return err
	}
	if isCheck {
		return control.Check(ctx, station, settings, os.Stdout)
	}
	lockedDirectory := settings.Directory
	lock, err := control.LockDirectory(ctx, lockedDirectory, slog.Default())
	if err != nil {
		return err
	}
	defer lock.Close()
	// The files may have been edited while this process was a standby.
	if settings, station, err = loadFiles(configPath, trial); err != nil {
		return err
	}
	if settings.Directory != lockedDirectory {
		return fmt.Errorf("directory changed from %s to %s during the standby; start the controller again", lockedDirectory, settings.Directory)
	}
	return control.Run(ctx, station, settings, slog.Default())
}

// loadFiles reads the configuration, the token and the certificates. It connects to nothing.
func loadFiles(configPath string, settings *config.Config) (_ *config.Config, station *client.Client, err error) {
	if configPath != "" {
		if settings, err = config.Load(configPath); err != nil {
			return nil, nil, err
		}
	}
	station, err = newStationClient(settings)
	return settings, station, err
}

func newStationClient(settings *config.Config) (*client.Client, error) {
	token, err := os.ReadFile(settings.TokenFile)
	if err != nil {
		return nil, fmt.Errorf("read the token: %w", err)
	}
	options := client.Config{Address: settings.API, Token: string(token)}
	if settings.CAFile != "" {
		if options.TLS, err = newTLSConfig(settings.API, settings.CAFile); err != nil {
			return nil, err
		}
	}
	return client.New(options)
}
