package wire

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/pelham-grid/gonogo/internal/base/codec"
)

// A scalar travels in one byte, as a logarithm: 16 steps per octave from 2^-11 to about 30, and
// code 0 for less.
const (
	scalarStepsPerOctave = 16
	scalarCodeOfOne      = 11 * scalarStepsPerOctave
)

var scalarValues = func() (values [math.MaxUint8 + 1]float64) {
	for code := 1; code < len(values); code++ {
		values[code] = math.Exp2(float64(code-scalarCodeOfOne) / scalarStepsPerOctave)
	}
	return values
}()

func compressScalar(value float64) byte {
	if !(value > 0) {
		return 0
	}
	return byte(min(max(math.Round(math.Log2(value)*scalarStepsPerOctave)+scalarCodeOfOne, 0), math.MaxUint8))
}

func expandScalar(code byte) float64 { return scalarValues[code] }

func compressDuration(value time.Duration) byte { return compressScalar(value.Seconds()) }

func expandDuration(code byte) time.Duration {
	return time.Duration(expandScalar(code) * float64(time.Second))
}

// A share travels in one byte, in equal steps from 0 to about 2.
const shareSteps = 128

func compressShare(share float64) byte {
	return byte(min(max(math.Round(share*shareSteps), 0), math.MaxUint8))
}

func expandShare(code byte) float64 { return float64(code) / shareSteps }

func appendMillis(out []byte, value time.Duration) []byte {
	return binary.AppendUvarint(out, uint64(value.Milliseconds()))
}

func readMillis(reader *codec.Reader, limit time.Duration) time.Duration {
	return time.Duration(reader.ReadUvarint(uint64(limit.Milliseconds()))) * time.Millisecond
}
