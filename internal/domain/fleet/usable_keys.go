package fleet

import "crypto/ecdh"

// checkUsableKeys finds the public keys that give no shared secret, and those that give the same one as
// another key: X25519 has several encodings of each. Only Build pays the scalar multiplication for each key.
func checkUsableKeys(stations []Station, problems *problemList) {
	private := PrivateKey{}.ToECDH()
	firstIndexBySecret := make(map[string]int, len(stations))
	for index := range stations {
		key := stations[index].PublicKey
		public, _ := ecdh.X25519().NewPublicKey(key[:]) // It checks only the length.
		secret, err := private.ECDH(public)
		switch first, exists := firstIndexBySecret[string(secret)]; {
		case key == PublicKey{} || exists && key == stations[first].PublicKey:
			// assemble reports these.
		case err != nil:
			problems.addCell(index, columnPublicKey, "public_key is not a usable X25519 key; create one with gonogo keygen")
		case exists:
			_, original := problems.locate(first)
			problems.addCell(index, columnPublicKey, "public_key is equivalent to that of %s", original)
		default:
			firstIndexBySecret[string(secret)] = index
		}
	}
}
