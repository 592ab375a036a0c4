package fleet

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBuildRefusesLowOrderAndEquivalentKeys(t *testing.T) {
	const lowOrder, equivalent = "line 3: public_key is not a usable X25519 key", "line 3: public_key is equivalent to that of line 2"
	for key, expected := range map[string]string{
		PublicKey{1}.String(): lowOrder,
		"e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800": lowOrder,
		"ed" + strings.Repeat("ff", 30) + "7f":                             lowOrder,   // The prime, which encodes 0.
		"f6" + strings.Repeat("ff", 30) + "7f":                             equivalent, // The prime plus 9.
		PublicKey{0: 9, 31: 0x80}.String():                                 equivalent,
	} {
		_, _, err := Build(strings.NewReader("name,address,public_key\na,[::1]:1,"+PublicKey{9}.String()+"\nb,[::1]:2,"+key+"\n"), nil)
		require.ErrorContains(t, err, expected)
	}
}
