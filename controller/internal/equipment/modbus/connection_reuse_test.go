package modbus

import (
	"fmt"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pelham-grid/gonogo/controller/internal/config"
	"github.com/pelham-grid/gonogo/controller/internal/equipment"
	"github.com/pelham-grid/gonogo/controller/internal/equipment/timing"
)

// serveLimitedConnections answers requestLimit requests on each connection, and closes it as late as possible: under the next one.
func serveLimitedConnections(listener net.Listener, requestLimit int) {
	for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
		go func() {
			defer connection.Close()
			for index := 0; ; index++ {
				frame := make([]byte, requestBytes)
				if _, err := io.ReadFull(connection, frame); err != nil || index == requestLimit {
					return
				}
				if frame[7] == readFunctions[config.TableCoil] {
					frame = append(frame[:4], 0, 4, 3, 1, 1, 1)
				}
				_, _ = connection.Write(frame)
			}
		}()
	}
}

func TestCommandAvoidsAConnectionAtTheServersRequestLimit(t *testing.T) {
	for _, requestLimit := range []int{1, 2, 3, 5} {
		t.Run(fmt.Sprint(requestLimit), func(t *testing.T) {
			device, listener := startListener(t)
			device.Driver.(*driver).settings.RequestTimeout = time.Minute
			go serveLimitedConnections(listener, requestLimit)
			repeatRead := func(readCount int, urgency equipment.Urgency) {
				for range readCount {
					_, err := device.ReadState(t.Context(), equipment.Priority{Urgency: urgency}, true)
					require.NoError(t, err)
				}
			}
			repeatRead(requestLimit+1, equipment.UrgencyBackground)
			for readCount := range 2 * requestLimit {
				repeatRead(readCount, equipment.UrgencyCheck)
				for range requestLimit {
					require.NoError(t, device.SendCommand(t.Context(), "closed", permitCommand))
				}
			}
		})
	}
}

func TestClosingForbidsReuseOnlyUntilItIsRefuted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := closingHistory{answerCount: 2}
		history.recordCrossing()
		require.True(t, history.forbidsReuse(equipment.UrgencyCommand, false))
		require.False(t, history.forbidsReuse(equipment.UrgencyCheck, false))
		require.True(t, history.forbidsReuse(equipment.UrgencyBackground, true))
		history.recordCrossing()
		require.True(t, history.forbidsReuse(equipment.UrgencyCheck, false))
		require.False(t, history.forbidsReuse(equipment.UrgencyBackground, false))
		time.Sleep(crossingInterval)
		require.False(t, history.forbidsReuse(equipment.UrgencyCheck, false))
		history.recordAnswer()
		history.answerCount = 2
		require.False(t, history.forbidsReuse(equipment.UrgencyCommand, false))
	})
}

func TestTwoResetsAtDifferentCountsDoNotForbidReuse(t *testing.T) {
	history := closingHistory{answerCount: 40}
	history.recordCrossing()
	history.answerCount = 7
	history.recordCrossing()
	history.answerCount = 1
	require.False(t, history.forbidsReuse(equipment.UrgencyCheck, false))
}

func TestRequestLimitForbidsReuseOnlyAtItsCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		history := closingHistory{answerCount: 8}
		history.recordCrossing()
		history.recordCrossing()
		require.True(t, history.forbidsReuse(equipment.UrgencyCheck, false))
		history.answerCount = 1
		require.False(t, history.forbidsReuse(equipment.UrgencyCheck, false))

		// Crossings at different counts show no limit.
		history.recordCrossing()
		history.answerCount = 8
		history.recordCrossing()
		history.answerCount = 2
		require.True(t, history.forbidsReuse(equipment.UrgencyCheck, false))
	})
}

func TestPlanIncludesTheSetupTimeOfAServerWithARequestLimit(t *testing.T) {
	const responseTime, setupTime, requestLimit = 40 * time.Millisecond, 80 * time.Millisecond, 4
	device, listener := startListener(t)
	driver := device.Driver.(*driver)
	driver.settings.RequestTimeout = time.Minute
	go serveLimitedConnections(listener, requestLimit)
	estimateAfterReads := func(readCount int) timing.Load {
		for range readCount {
			_, err := driver.ReadState(t.Context(), equipment.Priority{}, true)
			require.NoError(t, err)
		}
		// Fixed samples replace the measured ones, which depend on the host.
		require.NotEmpty(t, driver.connection.setupTimes.ListSamples())
		driver.connection.setupTimes.ReplaceSamples([]time.Duration{setupTime})
		driver.times.GetReadTimes(driver.listRanges(driver.listConditions(true))[0]).ReplaceSamples([]time.Duration{responseTime})
		return device.EstimateLoad("closed")
	}
	afterOneClosing := estimateAfterReads(requestLimit + 1)
	require.Equal(t, responseTime, afterOneClosing.ResponseTime)
	require.Zero(t, afterOneClosing.SetupTime)
	afterTwoClosings := estimateAfterReads(requestLimit)
	require.Equal(t, responseTime+setupTime/requestLimit, afterTwoClosings.ResponseTime)
	require.Equal(t, setupTime, afterTwoClosings.SetupTime)
}

func TestAnswerRefutesARequestLimit(t *testing.T) {
	history := closingHistory{answerCount: 8}
	history.recordClosing()
	history.recordClosing()
	require.Equal(t, 8, history.requestLimit)
	history.recordAnswer()
	require.Zero(t, history.requestLimit)
}

// startDriverAfterClosing returns a driver whose last read has crossed the first closing, and was repeated on a connection
// that could also carry six commands.
func startDriverAfterClosing(t *testing.T, setupTime time.Duration) *driver {
	const requestLimit = 7
	device, listener := startListener(t)
	driver := device.Driver.(*driver)
	driver.settings.RequestTimeout = time.Minute
	go serveLimitedConnections(listener, requestLimit)
	for range requestLimit + 1 {
		// A fixed sample replaces the measured ones, which depend on the host.
		driver.connection.firstResponseTimes = nil
		driver.connection.setupTimes.ReplaceSamples([]time.Duration{setupTime})
		_, err := driver.ReadState(t.Context(), equipment.Priority{Urgency: equipment.UrgencyCheck}, true)
		require.NoError(t, err)
	}
	return driver
}

func TestCommandsShareTheConnectionThatFollowsAClosing(t *testing.T) {
	driver := startDriverAfterClosing(t, 300*time.Millisecond)
	for index := range 3 {
		require.NoError(t, driver.SendCommand(t.Context(), "closed", permitCommand))
		require.Equal(t, index+2, driver.connection.closings.answerCount)
	}
}

func TestCommandsReconnectAfterAClosingIfTheSetupIsFast(t *testing.T) {
	driver := startDriverAfterClosing(t, time.Millisecond)
	for range 3 {
		require.NoError(t, driver.SendCommand(t.Context(), "closed", permitCommand))
		require.Equal(t, 1, driver.connection.closings.answerCount)
	}
}
