package fleet

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
)

// Signer is the Ed25519 public key of a key that signs fleet files.
type Signer [ed25519.PublicKeySize]byte

// ParseSigner is the inverse of Signer.String.
func ParseSigner(text string) (Signer, error) {
	key, err := ParsePublicKey(text)
	return Signer(key), err
}

// String returns 64 hexadecimal digits.
func (s Signer) String() string { return hex.EncodeToString(s[:]) }

// SigningKey is the seed of an Ed25519 private key. Any 32 random bytes are one.
type SigningKey [ed25519.SeedSize]byte

// Format prints a placeholder for every verb.
func (SigningKey) Format(state fmt.State, verb rune) { PrivateKey{}.Format(state, verb) }

func (k SigningKey) toEd25519() ed25519.PrivateKey { return ed25519.NewKeyFromSeed(k[:]) }

// DeriveSigner returns the public half of the key pair.
func (k SigningKey) DeriveSigner() Signer { return Signer(k.toEd25519().Public().(ed25519.PublicKey)) }

// LoadSigningKey reads a PKCS #8 PEM file. It refuses a file that group or others can access.
func LoadSigningKey(path string) (SigningKey, error) {
	parsed, err := readKeyFile(path)
	if err != nil {
		return SigningKey{}, err
	}
	if key, isEd25519 := parsed.(ed25519.PrivateKey); isEd25519 {
		return SigningKey(key.Seed()), nil
	}
	return SigningKey{}, fmt.Errorf("signing key %s is not an Ed25519 key in PKCS #8 PEM format; create one with gonogo keygen --signing", path)
}

// WriteSigningKey is WritePrivateKey for a SigningKey.
func WriteSigningKey(path string, key SigningKey) error { return createKeyFile(path, key.toEd25519()) }
