package fleet

import (
	"bytes"
	"crypto/ecdh"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/pelham-grid/gonogo/internal/base/durable"
)

const (
	privateKeyBlockType = "PRIVATE KEY"
	maxKeyFileBytes     = 4096
	redactedKey         = "[private key]"
)

// GeneratePrivateKey reads a key from random, which is crypto/rand.Reader outside simulations.
func GeneratePrivateKey(random io.Reader) (PrivateKey, error) {
	var key PrivateKey
	if _, err := io.ReadFull(random, key[:]); err != nil {
		return PrivateKey{}, fmt.Errorf("generate private key: %w", err)
	}
	return key, nil
}

// ToECDH converts the key, at the cost of one scalar multiplication.
func (k PrivateKey) ToECDH() *ecdh.PrivateKey {
	key, err := ecdh.X25519().NewPrivateKey(k[:])
	if err != nil {
		panic(err) // Every 32-byte value is a valid X25519 private key.
	}
	return key
}

// DerivePublicKey returns the public half of the key pair.
func (k PrivateKey) DerivePublicKey() PublicKey { return PublicKey(k.ToECDH().PublicKey().Bytes()) }

// Format prints a placeholder for every verb.
func (PrivateKey) Format(state fmt.State, _ rune) { _, _ = io.WriteString(state, redactedKey) }

// MarshalText returns a placeholder, which keeps the key out of JSON and structured logs.
func (PrivateKey) MarshalText() ([]byte, error) { return []byte(redactedKey), nil }

// String returns 64 hexadecimal digits. Base64 could start with "+", which is a formula to a spreadsheet.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements encoding.TextMarshaler.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *PublicKey) UnmarshalText(text []byte) (err error) {
	*k, err = ParsePublicKey(string(text))
	return err
}

// ParsePublicKey is the inverse of PublicKey.String. Its errors omit text, which may be a secret
// that was pasted by mistake.
func ParsePublicKey(text string) (PublicKey, error) {
	var key PublicKey
	var digits [2 * len(key)]byte
	if len(text) != len(digits) {
		return key, fmt.Errorf("has %d characters, expected the %d hexadecimal digits that gonogo keygen prints", len(text), len(digits))
	}
	copy(digits[:], text)
	if _, err := hex.Decode(key[:], digits[:]); err != nil {
		return PublicKey{}, errors.New("has a character that is not a hexadecimal digit")
	}
	return key, nil
}

// LoadPrivateKey reads a PKCS #8 PEM file. It refuses a file that group or others can access.
func LoadPrivateKey(path string) (PrivateKey, error) {
	parsed, err := readKeyFile(path)
	if err != nil {
		return PrivateKey{}, err
	}
	if key, ok := parsed.(*ecdh.PrivateKey); ok && key.Curve() == ecdh.X25519() {
		return PrivateKey(key.Bytes()), nil
	}
	return PrivateKey{}, fmt.Errorf("private key %s is not an X25519 key in PKCS #8 PEM format; create one with gonogo keygen", path)
}

// readKeyFile returns the result of x509.ParsePKCS8PrivateKey, or nil with no error if the file has another format.
func readKeyFile(path string) (key any, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("private key: %w", err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, fmt.Errorf("private key: %w", err)
	}
	if mode := info.Mode(); !mode.IsDir() && mode.Perm()&0o077 != 0 {
		return nil, fmt.Errorf("private key %s has mode %04o, which gives group or others access; run chmod 600 on it", path, mode.Perm())
	}
	content, err := io.ReadAll(io.LimitReader(file, maxKeyFileBytes))
	if err != nil {
		return nil, fmt.Errorf("private key: %w", err)
	}
	if block, _ := pem.Decode(bytes.TrimSpace(content)); block != nil && block.Type == privateKeyBlockType {
		if parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes); err == nil {
			return parsed, nil
		}
	}
	return nil, nil
}

// WritePrivateKey creates path with mode 0600 and syncs it. If path exists, the error matches
// fs.ErrExist and the file is unchanged.
func WritePrivateKey(path string, key PrivateKey) error { return createKeyFile(path, key.ToECDH()) }

func createKeyFile(path string, key any) error {
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("create private key: %w", err)
	}
	err = pem.Encode(file, &pem.Block{Type: privateKeyBlockType, Bytes: encoded})
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return durable.SyncDirectory(os.Open, filepath.Dir(path))
}
