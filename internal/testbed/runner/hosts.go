package runner

import (
	"context"
	"fmt"
	"hash/fnv"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode"

	encoding "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/pelham-grid/gonogo/internal/base/decimal"
	"github.com/pelham-grid/gonogo/internal/testbed/proxy"
)

// DefaultHostPort is the UDP port of traffic between hosts.
const DefaultHostPort = 7490

const (
	maxHostFileBytes = 4 << 20
	// maxStartDistance rejects a start time in the wrong unit or time zone.
	maxStartDistance = 6 * time.Hour
)

// Hosts is what all hosts of a run agree on, and this host's index.
type Hosts struct {
	Addresses []netip.AddrPort
	Index     int
	// WiredHostCount is the number of hosts, at the end of Addresses, that run only wired relays and centres.
	WiredHostCount int
	// StartAt is when the load starts, on each host's own wall clock.
	StartAt time.Time
}

// ResolveHosts reads a list of "host" or "host:port", separated by commas or white space. A list of
// the form @FILE is read from that file, in which # starts a comment.
func ResolveHosts(ctx context.Context, list string, defaultPort uint16) ([]netip.AddrPort, error) {
	if path, isFile := strings.CutPrefix(list, "@"); isFile {
		var err error
		if list, err = readHostFile(path); err != nil {
			return nil, err
		}
	}
	var names []string
	for line := range strings.Lines(list) {
		line, _, _ = strings.Cut(line, "#")
		names = append(names, strings.FieldsFunc(line, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })...)
	}
	if len(names) < 1 || len(names) > proxy.MaxHosts {
		return nil, fmt.Errorf("the list has %d hosts, expected 1 to %d", len(names), proxy.MaxHosts)
	}
	addresses, indexByAddress := make([]netip.AddrPort, len(names)), map[netip.AddrPort]int{}
	for index, name := range names {
		address, err := resolveHost(ctx, name, defaultPort)
		if err != nil {
			return nil, fmt.Errorf("host %d (%q): %w", index, name, err)
		}
		if earlier, isRepeated := indexByAddress[address]; isRepeated {
			return nil, fmt.Errorf("hosts %d and %d are both %v; hosts on one machine need different ports", earlier, index, address)
		}
		addresses[index], indexByAddress[address] = address, index
	}
	return addresses, nil
}

func readHostFile(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(transform.NewReader(file, encoding.BOMOverride(transform.Nop)), maxHostFileBytes+1))
	if len(content) > maxHostFileBytes {
		return "", fmt.Errorf("%s is larger than the limit of %d bytes", path, maxHostFileBytes)
	}
	return string(content), err
}

func resolveHost(ctx context.Context, name string, port uint16) (netip.AddrPort, error) {
	if host, portText, err := net.SplitHostPort(name); err == nil {
		parsed, err := strconv.ParseUint(portText, 10, 16)
		if err != nil {
			return netip.AddrPort{}, fmt.Errorf("port %q is not a number from 1 to 65535", portText)
		}
		name, port = host, uint16(parsed)
	}
	if port == 0 {
		return netip.AddrPort{}, fmt.Errorf("port 0 is outside 1 to 65535")
	}
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", name)
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(addresses[0].Unmap(), port), nil
}

// ParseStartTime reads an RFC 3339 time or Unix seconds.
func ParseStartTime(text string, now time.Time) (time.Time, error) {
	startAt, err := time.Parse(time.RFC3339, text)
	if seconds, numberErr := decimal.ParseFloat(text); numberErr == nil && math.Abs(seconds) < 1e15 {
		startAt, err = time.UnixMilli(int64(seconds*1000)), nil
	}
	if err != nil {
		return time.Time{}, fmt.Errorf("%q is neither an RFC 3339 time, such as %s, nor Unix seconds", text, now.UTC().Format(time.RFC3339))
	}
	if startAt.Sub(now).Abs() > maxStartDistance {
		return time.Time{}, fmt.Errorf("%q is more than %v from this host's time, %s", text, maxStartDistance, now.UTC().Format(time.RFC3339))
	}
	return startAt.UTC(), nil
}

func (c *Config) buildProxyConfig() (config proxy.Config, err error) {
	config = proxy.Config{World: c.World, RunID: rand.Uint64(), WorkerCount: c.ProxyWorkerCount}
	wiredHostCount := 0
	if hosts := c.Hosts; hosts != nil {
		wiredHostCount = hosts.WiredHostCount
		if hosts.Index < 0 || hosts.Index >= len(hosts.Addresses) {
			return config, fmt.Errorf("host index %d is outside 0 to %d", hosts.Index, len(hosts.Addresses)-1)
		}
		hash := fnv.New64a()
		fmt.Fprint(hash, *c.World.Scenario, len(hosts.Addresses), wiredHostCount, hosts.StartAt.UnixMilli())
		config.HostAddresses, config.HostIndex, config.RunID = hosts.Addresses, hosts.Index, hash.Sum64()
	}
	config.Placement, err = proxy.NewPlacement(c.World, max(len(config.HostAddresses), 1), wiredHostCount)
	return config, err
}
