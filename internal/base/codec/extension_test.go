package codec

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDecoderSkipsAppendedFields(t *testing.T) {
	known, added, last := 1, 300, 2
	var encoder Coder
	encoder.Delimited(func(c *Coder) {
		Signed(c, &known)
		Signed(c, &added)
	})
	Signed(&encoder, &last)
	Signed(&encoder, &added)

	decode := func(input []byte) (values [2]int, err error) {
		decoder := NewDecoder(input)
		decoder.Delimited(func(c *Coder) { Signed(c, &values[0]) })
		Signed(decoder, &values[1])
		return values, decoder.FinishPrefix()
	}
	values, err := decode(encoder.Output)
	require.NoError(t, err)
	require.Equal(t, [2]int{known, last}, values)
	_, err = decode([]byte{0, 2, 2})
	require.ErrorIs(t, err, ErrTruncated, "a field beyond its delimited part")
}
