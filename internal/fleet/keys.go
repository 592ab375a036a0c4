package fleet

import "crypto/ecdh"

// DerivePublicKey returns the public half of the key pair.
func (k PrivateKey) DerivePublicKey() PublicKey {
	key, err := ecdh.X25519().NewPrivateKey(k[:])
	if err != nil {
		panic(err) // Every 32-byte value is a valid X25519 private key.
	}
	return PublicKey(key.PublicKey().Bytes())
}
