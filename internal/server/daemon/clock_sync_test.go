package daemon

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The states are those that each daemon's source passes to adjtimex. The kernel adds 500 µs a second to Maxerror.
func TestIsSynchronized(t *testing.T) {
	for name, test := range map[string]struct {
		state    unix.Timex
		expected bool
	}{
		"no daemon":               {unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 16e6, Esterror: 16e6}, false},
		"NTPsec 1.2.4 starting":   {unix.Timex{Status: unix.STA_PLL, Maxerror: 2516, Esterror: 16}, false},
		"NTPsec 1.2.5 starting":   {unix.Timex{Status: unix.STA_PLL | unix.STA_UNSYNC, Maxerror: 16e6, Esterror: 16e6}, false},
		"NTPsec with 16µs jitter": {unix.Timex{Status: unix.STA_PLL | unix.STA_NANO, Maxerror: 30e3, Esterror: 16, Offset: -4200}, true},
		"chrony without rtcsync":  {unix.Timex{Status: unix.STA_UNSYNC, Maxerror: 30e3, Esterror: 16}, true},
		"chrony slewing 9s":       {unix.Timex{Maxerror: 9.03e6, Esterror: 9e6}, false},
		"timesyncd after a step":  {unix.Timex{Status: unix.STA_NANO, Maxerror: 500}, true},
		"timesyncd slewing":       {unix.Timex{Status: unix.STA_PLL | unix.STA_NANO, Maxerror: 500, Offset: 1e6}, true},
	} {
		require.Equal(t, test.expected, isSynchronized(&test.state), name)
	}
}

func TestWaitForClockSync(t *testing.T) {
	errRead := errors.New("read failed")
	for _, test := range []struct {
		name string
		// The clock is synchronized from poll number syncedPoll on.
		syncedPoll, expectedPolls int
		uptime                    time.Duration
		readErr                   error
		isSuccess                 bool
	}{
		{"synchronized later", 3, 3, time.Second, nil, true},
		{"synchronized, long after boot", 1, 1, time.Hour, nil, true},
		{"not synchronized, long after boot", 9, 1, maxClockWaitUptime, nil, false},
		{"unreadable", 9, 1, time.Second, errRead, false},
	} {
		pollCount := 0
		err := waitForClockSync(context.Background(), func() (unix.Timex, error) {
			if pollCount++; pollCount >= test.syncedPoll {
				return unix.Timex{Maxerror: 1000}, nil
			}
			return unix.Timex{Maxerror: 16e6}, test.readErr
		}, func() time.Duration { return test.uptime })
		if (err == nil) != test.isSuccess || pollCount != test.expectedPolls {
			t.Errorf("%s: returned %v after %d polls, expected %d", test.name, err, pollCount, test.expectedPolls)
		}
	}
}
