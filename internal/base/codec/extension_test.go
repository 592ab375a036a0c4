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

func TestFieldsHaveOneEncoding(t *testing.T) {
	fields := Fields("").With(300, []byte("b")).With(2, []byte("old")).With(7, nil).With(2, []byte("a"))
	require.Equal(t, Fields("\x02\x01a\x07\x00\xac\x02\x01b"), fields)
	value, found := fields.Get(300)
	require.True(t, found)
	require.Equal(t, "b", string(value))
	_, found = fields.Get(3)
	require.False(t, found)

	for encoded, isValid := range map[Fields]bool{
		"": true, fields: true, "\x02": false, "\x02\x02a": false, "\x02\x00\x02\x00": false, "\x03\x00\x02\x00": false, "\x82\x00\x00": false, "\xff\xff\x7f\x00": false,
	} {
		var decoded Fields
		decoder := NewDecoder(encoded.Append(nil))
		decoder.Fields(&decoded, 100)
		require.Equal(t, isValid, decoder.Finish() == nil, "the validity of %q", encoded)
		require.Equal(t, encoded, decoded)
	}
}
