// Command controller is a complete station controller for simulated switchgear. It votes on an
// interlock, switches once on execute, reports the result, holds the interlock until the whole group
// has switched or none will, and resumes after its own restart. A second process with the same
// directory is a standby, which takes over when the first exits.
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
)

func main() {
	address := flag.String("api", "127.0.0.1:7480", "the station's API address")
	tokenFile := flag.String("token-file", "", "file that holds the API token (required)")
	caFile := flag.String("ca-file", "", "PEM file of the certificates to trust for an https address (default: the system's)")
	directory := flag.String("directory", "", "directory for state.json, operations.log and the lockout and release files (required)")
	flag.Parse()
	if *tokenFile == "" || *directory == "" || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, *address, *tokenFile, *caFile, *directory)
	stop()
	if !errors.Is(err, context.Canceled) {
		fmt.Fprintln(os.Stderr, "controller:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, address, tokenFile, caFile, directory string) error {
	token, err := os.ReadFile(tokenFile)
	if err != nil {
		return err
	}
	config := client.Config{Address: address, Token: string(token)}
	if caFile != "" {
		certificates, err := os.ReadFile(caFile)
		if err != nil {
			return err
		}
		config.TLS = &tls.Config{RootCAs: x509.NewCertPool()}
		if !config.TLS.RootCAs.AppendCertsFromPEM(certificates) {
			return fmt.Errorf("--ca-file %s holds no PEM certificate", caFile)
		}
	}
	station, err := client.New(config)
	if err != nil {
		return err
	}
	defer station.Close()
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	c, err := newController(station, directory, slog.Default())
	if err != nil {
		return err
	}
	return c.run(ctx)
}
