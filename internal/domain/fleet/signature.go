package fleet

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// A signed file names the keys that may sign it in a chain of signer lists, each signed by a key of the list before it. The whole
// chain is in every file, so a node can verify the newest one from the keys of any earlier list.

const (
	signatureAttribute = ",signature="
	signersAttribute   = ",signers="
	// These prefixes keep a signature of one kind from passing for the other.
	fileContext, signerListContext = "gonogo fleet file\x00", "gonogo fleet signers\x00"

	// MaxSigners of one list and maxSignerLists bound a verification at about 0.1 s.
	MaxSigners     = 8
	maxSignerLists = 256
)

// Errors of SignedFile.Verify.
var (
	ErrUnsigned     = errors.New("it is not signed; sign it with gonogo fleet sign")
	ErrBadSignature = errors.New("it has no valid signature of a trusted signer, or has changed since it was signed")
)

// Signature is an Ed25519 signature.
type Signature [ed25519.SignatureSize]byte

func parseSignature(text string) (signature Signature, isValid bool) {
	decoded, err := hex.DecodeString(text)
	copy(signature[:], decoded)
	return signature, err == nil && len(decoded) == len(signature)
}

func getSignedMessage(context string, content []byte) []byte {
	digest := sha256.Sum256(content)
	return append([]byte(context), digest[:]...)
}

func (k SigningKey) signMessage(message []byte) Signature {
	return Signature(ed25519.Sign(k.toEd25519(), message))
}

func (s Signature) isFromAny(signers []Signer, message []byte) bool {
	return slices.ContainsFunc(signers, func(signer Signer) bool { return ed25519.Verify(signer[:], message, s[:]) })
}

// signerList is the value of one signers attribute: keys that "+" joins, a colon and a signature.
type signerList struct {
	signers   []Signer
	signature Signature
	// message covers all earlier lists, so that a list cannot be replayed at a later position.
	message []byte
}

func (l signerList) hasSigners(signers []Signer) bool {
	return !slices.ContainsFunc(signers, func(signer Signer) bool { return !slices.Contains(l.signers, signer) })
}

func getSignerListMessage(earlierLists []string, keys string) []byte {
	return getSignedMessage(signerListContext, []byte(strings.Join(earlierLists, ",")+","+keys))
}

// findSignerLists returns the values of the signers attributes in a file's text. Verify and Parse must both use it: if a list
// counted for a successor's check but not for its signature, as a quoted cell could, a replaced key would be trusted again.
func findSignerLists(text []byte) (values []string) {
	for _, rest := range bytes.SplitN(bytes.TrimSuffix(getFirstLine(text), []byte("\r")), []byte(signersAttribute), maxSignerLists+2)[1:] {
		value, _, _ := bytes.Cut(rest, []byte(","))
		values = append(values, string(value))
	}
	return values
}

func parseSignerLists(values []string) ([]signerList, error) {
	if len(values) > maxSignerLists {
		return nil, fmt.Errorf("more than the limit of %d signers attributes", maxSignerLists)
	}
	lists := make([]signerList, len(values))
	for index, value := range values {
		keys, signatureText, _ := strings.Cut(value, ":")
		signature, isValid := parseSignature(signatureText)
		lists[index].signature = signature
		for _, key := range strings.SplitN(keys, "+", MaxSigners) {
			signer, err := ParseSigner(key)
			lists[index].signers, isValid = append(lists[index].signers, signer), isValid && err == nil
		}
		if !isValid {
			return nil, fmt.Errorf("signers=%.80q is not 1 to %d keys, a colon and a signature", value, MaxSigners)
		}
		lists[index].message = getSignerListMessage(values[:index], keys)
	}
	return lists, nil
}

// SignedFile is a fleet file whose signature may not have been verified. It is immutable.
type SignedFile struct {
	// Body is the file without its signature attribute and byte-order mark. Each line ends with LF.
	Body      []byte
	Signature Signature
}

// normalizeText undoes what an editor or a file transfer may do to a text file.
func normalizeText(content []byte) []byte {
	text := bytes.ReplaceAll(bytes.TrimPrefix(content, []byte("\ufeff")), []byte("\r\n"), []byte("\n"))
	return append(bytes.TrimRight(text, "\n"), '\n')
}

func getFirstLine(text []byte) []byte {
	line, _, _ := bytes.Cut(text, []byte("\n"))
	return line
}

// SplitSignature returns nil unless line 1 ends with a signature. It does not retain content.
func SplitSignature(content []byte) *SignedFile {
	if !bytes.Contains(getFirstLine(content), []byte(signatureAttribute)) {
		return nil
	}
	text := normalizeText(content)
	line := getFirstLine(text)
	start := bytes.LastIndex(line, []byte(signatureAttribute))
	signature, isValid := parseSignature(string(line[start+len(signatureAttribute):]))
	if !isValid {
		return nil
	}
	return &SignedFile{Body: slices.Delete(text, start, len(line)), Signature: signature}
}

// Encode is the inverse of SplitSignature.
func (s *SignedFile) Encode() []byte {
	line := getFirstLine(s.Body)
	return slices.Concat(line, hex.AppendEncode([]byte(signatureAttribute), s.Signature[:]), s.Body[len(line):])
}

// Verify returns an error unless the file is signed by one of trusted, or by a key to which the
// file's signer lists lead from them. It needs no Parse, whose memory an untrusted file could inflate. s may be nil.
func (s *SignedFile) Verify(trusted []Signer) error {
	if s == nil {
		return ErrUnsigned
	}
	lists, err := parseSignerLists(findSignerLists(s.Body))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrBadSignature, err)
	}
	// A list that lacks one of the configured keys may precede them, and name a key that has been removed since. The holder of that key
	// could leave out the later lists.
	hasStarted := false
	for _, list := range lists {
		if (hasStarted || list.hasSigners(trusted)) && list.signature.isFromAny(trusted, list.message) {
			trusted, hasStarted = list.signers, true
		}
	}
	if !s.Signature.isFromAny(trusted, getSignedMessage(fileContext, s.Body)) {
		return ErrBadSignature
	}
	return nil
}

// Parse returns a fleet that retains s.
func (s *SignedFile) Parse() (*Fleet, error) {
	f, err := parseBody(s.Body)
	if err == nil {
		f.signed = s
	}
	return f, err
}

// GetSignedFile returns nil if the fleet's file has no signature.
func (f *Fleet) GetSignedFile() *SignedFile { return f.signed }

// ListSigners returns the keys of the newest signer list, or nil if the fleet has never been signed.
func (f *Fleet) ListSigners() []Signer {
	lists, _ := parseSignerLists(f.signerLists) // Parse has checked them.
	if len(lists) == 0 {
		return nil
	}
	return lists[len(lists)-1].signers
}

// HasListedWithOthers reports whether one signer list has all of signers and a further key. A node that is configured with signers
// and has no file cannot tell that this key has been removed.
func (f *Fleet) HasListedWithOthers(signers []Signer) bool {
	lists, _ := parseSignerLists(f.signerLists) // Parse has checked them.
	return slices.ContainsFunc(lists, func(list signerList) bool { return len(list.signers) > len(signers) && list.hasSigners(signers) })
}

// HasSignerListsOf reports whether the signer lists of f start with all of previous. Otherwise a replaced key may have signed f.
func (f *Fleet) HasSignerListsOf(previous *Fleet) bool {
	return slices.Equal(f.signerLists[:min(len(f.signerLists), len(previous.signerLists))], previous.signerLists)
}

var serialPattern = regexp.MustCompile(`,serial=\d+`)

// Sign signs the fleet file content with key, which must be one of signers. If signers differ from the file's newest list,
// it appends them as a new list and raises the serial number. Unknown columns and attributes stay.
func Sign(content []byte, key SigningKey, signers []Signer) (*Fleet, error) {
	f, err := Parse(bytes.NewReader(content))
	if err != nil {
		return nil, err
	}
	if !slices.Contains(signers, key.DeriveSigner()) || len(signers) > MaxSigners {
		return nil, fmt.Errorf("expected at most %d signers, with the signing key's %v among them", MaxSigners, key.DeriveSigner())
	}
	body := normalizeText(content)
	if f.signed != nil {
		body = f.signed.Body
	}
	if keys := joinSigners(signers); keys != joinSigners(f.ListSigners()) {
		line := getFirstLine(body)
		serial := fmt.Appendf(nil, ",serial=%d", f.serial+1)
		attributes := serialPattern.ReplaceAll(line, serial)
		if !serialPattern.Match(line) {
			attributes = append(attributes, serial...)
		}
		list := fmt.Appendf(nil, "%s%s:%x", signersAttribute, keys, key.signMessage(getSignerListMessage(f.signerLists, keys)))
		body = slices.Concat(attributes, list, body[len(line):])
	}
	return (&SignedFile{Body: body, Signature: key.signMessage(getSignedMessage(fileContext, body))}).Parse()
}

func joinSigners(signers []Signer) string {
	var keys []string
	for _, signer := range signers {
		keys = append(keys, signer.String())
	}
	slices.Sort(keys)
	return strings.Join(slices.Compact(keys), "+")
}
