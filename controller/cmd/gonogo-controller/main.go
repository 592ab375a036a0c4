// Command gonogo-controller connects a gonogo station to simulated or Modbus TCP equipment. See docs/controller.md.
package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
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
	if err := run(*configPath, &trial, *isCheck); err != nil && !errors.Is(err, context.Canceled) {
		fmt.Fprintln(os.Stderr, "gonogo-controller:", err)
		os.Exit(1)
	}
}

// run uses settings only if configPath is empty.
func run(configPath string, settings *config.Config, isCheck bool) (err error) {
	if configPath != "" {
		settings, err = config.Load(configPath)
		if err != nil {
			return err
		}
	}
	station, err := newStationClient(settings)
	if err != nil {
		return err
	}
	defer station.Close()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if isCheck {
		return control.Check(ctx, station, settings, os.Stdout)
	}
	return control.Run(ctx, station, settings, slog.Default())
}

func newStationClient(settings *config.Config) (*client.Client, error) {
	token, err := os.ReadFile(settings.TokenFile)
	if err != nil {
		return nil, fmt.Errorf("read the token: %w", err)
	}
	options := client.Config{Address: settings.API, Token: string(token)}
	if settings.CAFile != "" {
		certificates, err := os.ReadFile(settings.CAFile)
		if err != nil {
			return nil, fmt.Errorf("read the certificate authority: %w", err)
		}
		options.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !options.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return nil, fmt.Errorf("%s holds no PEM certificate", settings.CAFile)
		}
	}
	return client.New(options)
}
