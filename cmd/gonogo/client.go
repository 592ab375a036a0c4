package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"runtime/debug"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/pelham-grid/gonogo/client"
	"github.com/pelham-grid/gonogo/internal/server/api/display"
	"github.com/pelham-grid/gonogo/internal/server/daemon"
)

const defaultStationConfigFile = "/etc/gonogo/node.yaml"

func getDefaultConfigFile() string {
	return cmp.Or(os.Getenv("GONOGO_CONFIG"), defaultStationConfigFile)
}

// errNeverStarted means that the token file of a station's configuration is absent. The station creates it at its first start.
var errNeverStarted = errors.New("the station is not running")

// stationFlags say which station a client command talks to. A flag overrides its environment variable,
// and the station's configuration file supplies whatever neither gives.
type stationFlags struct {
	configFile, address, tokenFile, caFile string
	// pinnedFiles hold the certificates of the node that configFile describes.
	pinnedFiles []string
}

// stationSession is what a client command runs with.
type stationSession struct {
	*client.Client
	stdout, stderr io.Writer
	useJSON        bool
	// isAdmissionRequest means that the command opens or plans a decision. For any other, busy says nothing about switching.
	isAdmissionRequest bool
	// hasValidRetryOf means that --retry-of has the form of a decision ID.
	hasValidRetryOf bool
}

// newClientCommand completes command with the connection flags, --json and the exit codes.
func newClientCommand(command *cobra.Command, run func(ctx context.Context, station *stationSession, args []string) error) *cobra.Command {
	var (
		target  stationFlags
		useJSON bool
	)
	flags := command.Flags()
	flags.StringVarP(&target.configFile, "config", "c", "", "the station's configuration `file`, for its API address and token ($GONOGO_CONFIG, or "+defaultStationConfigFile+")")
	flags.StringVar(&target.address, "api", "", "API `address`: host:port or a URL ($GONOGO_API)")
	flags.StringVar(&target.tokenFile, "token-file", "", "`file` that holds the API token ($GONOGO_TOKEN_FILE, or the token itself in $GONOGO_TOKEN)")
	flags.StringVar(&target.caFile, "ca-file", "", "PEM `file` of the certificates to trust for https ($GONOGO_CA_FILE)")
	flags.BoolVar(&useJSON, "json", false, "print JSON, one value per line")
	command.Long = cmp.Or(command.Long, command.Short+".") + "\n\n" + clientExitCodeHelp
	command.RunE = func(cmd *cobra.Command, args []string) error {
		// The runtime would exit with 2, which means that nothing switched, after a panic, SIGQUIT or SIGABRT.
		debug.SetTraceback("crash")
		station := &stationSession{stdout: cmd.OutOrStdout(), stderr: cmd.ErrOrStderr(), useJSON: useJSON}
		if err := checkFlagsNotEmpty(cmd.Flags()); err != nil {
			return err
		}
		config, err := target.resolve()
		if err == nil {
			station.Client, err = client.New(config)
		}
		if errors.Is(err, errNeverStarted) {
			return &clientExitError{code: exitCodeUnavailable, message: err.Error()}
		} else if err != nil {
			return &clientExitError{code: exitCodeUsage, message: err.Error()}
		}
		defer station.Close()
		return station.describeFailure(cmd.Context(), run(cmd.Context(), station, args))
	}
	return command
}

// checkFlagsNotEmpty keeps a script's unset variable from selecting the default, such as another station or no idempotency key.
func checkFlagsNotEmpty(flags *pflag.FlagSet) (err error) {
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Value.String() == "" && flag.Name != "note" {
			err = newClientUsageError("--%s is empty; give a value or omit the flag", flag.Name)
		}
	})
	return err
}

// print writes value as JSON or as text.
func (s *stationSession) print(value any, text string) (err error) {
	if s.useJSON {
		if text, err = display.FormatJSON(value); err != nil {
			return err
		}
	}
	_, err = io.WriteString(s.stdout, text)
	return err
}

func (f stationFlags) resolve() (client.Config, error) {
	var config client.Config
	// An explicit --config names one station, so variables that name another must not mix with it.
	if f.configFile == "" {
		if f.tokenFile == "" {
			f.tokenFile, config.Token = os.Getenv("GONOGO_TOKEN_FILE"), os.Getenv("GONOGO_TOKEN")
		}
		f.address = cmp.Or(f.address, os.Getenv("GONOGO_API"))
		if f.address == "" {
			f.configFile = getDefaultConfigFile()
		}
	}
	isTokenFileFromConfig := f.tokenFile == ""
	if f.configFile != "" {
		if err := f.fillFromConfigFile(); err != nil {
			return config, err
		}
	} else {
		f.caFile = cmp.Or(f.caFile, os.Getenv("GONOGO_CA_FILE"))
	}
	config.Address = f.address
	if config.Token == "" {
		if f.tokenFile == "" {
			return config, errors.New("--api needs --token-file, GONOGO_TOKEN_FILE or GONOGO_TOKEN")
		}
		token, err := os.ReadFile(f.tokenFile)
		if isTokenFileFromConfig && errors.Is(err, os.ErrNotExist) {
			return config, fmt.Errorf("%w: it creates %s at its first start", errNeverStarted, f.tokenFile)
		} else if err != nil {
			return config, fmt.Errorf("read API token: %w", err)
		}
		config.Token = string(token)
	}
	var err error
	config.TLS, err = f.newTLSConfig()
	return config, err
}

func (f *stationFlags) fillFromConfigFile() error {
	node, err := daemon.LoadConfig(f.configFile)
	if err != nil {
		return fmt.Errorf("%w (name the station with --config, or with --api and --token-file)", err)
	}
	f.tokenFile = cmp.Or(f.tokenFile, node.GetTokenFile())
	// The variable does not ask for TLS at a local node that serves plain HTTP on loopback.
	if f.address != "" || node.API.TLSCertificateFile != "" {
		f.caFile = cmp.Or(f.caFile, os.Getenv("GONOGO_CA_FILE"), node.API.TLSCertificateFile)
	}
	f.pinnedFiles = []string{node.API.TLSCertificateFile, node.GetServedCertificateFile()}
	if f.address != "" {
		return nil
	}
	address, err := netip.ParseAddrPort(node.API.ListenAddress)
	if err != nil || address.Port() == 0 {
		return fmt.Errorf("%s: api.listen_address %q has no fixed port; give --api", f.configFile, node.API.ListenAddress)
	}
	if f.address = address.String(); address.Addr().IsUnspecified() {
		f.address = fmt.Sprintf("localhost:%d", address.Port())
	}
	if node.API.TLSCertificateFile != "" {
		f.address = "https://" + f.address
	}
	return nil
}
