package session

import "errors"

// WireVersion is the high four bits of a datagram's first byte. The low four bits are its type.
// A transport datagram has only transportBit, since its session's handshake has fixed the version.
const WireVersion = 5

// Datagram layouts, with field sizes in bytes. Integers are big-endian. An index selects a session
// at the station that chose it. noise is an ephemeral key, an encrypted hello and a tag. The hello of an
// initiation ends with a Stream unless that is zero.
//
//	initiation  type 1, sender ID 3, sender index 2, noise 64 or 70, [cookie 8], MAC 8
//	response    type 1, receiver index 2, sender index 2, noise 64, MAC 8
//	challenge   type 1, receiver index 2, cookie 8, MAC 8
//	transport   transportBit and receiver index 2, low bits of the counter 2, ciphertext, tag 16
//	probe, probe answer and clone notice
//	            type 1, sender ID 3, sender's stamp 24, receiver's stamp 24, MAC 8
const (
	typeInitiation = WireVersion<<4 | iota + 1
	typeResponse
	typeChallenge
	typeProbe
	typeProbeAnswer
	typeCloneNotice
)

const (
	// transportBit is the first bit of a transport datagram, so versions end at 7.
	transportBit = 1 << 15
	indexMask    = transportBit - 1
)

const (
	// Overhead is the number of bytes that Encrypt adds to a plaintext.
	Overhead = transportHeaderBytes + tagBytes
	// MaxDatagramBytes is the largest UDP payload that is sent or accepted.
	MaxDatagramBytes = 1200

	keyBytes    = 32
	tagBytes    = 16
	macBytes    = 8
	cookieBytes = 8
	helloBytes  = 16
	streamBytes = 6
	stampBytes  = 24
	noiseBytes  = keyBytes + helloBytes + tagBytes

	initiationHeaderBytes = 6
	responseHeaderBytes   = 5
	challengeHeaderBytes  = 3
	transportHeaderBytes  = 4
	probeHeaderBytes      = 4

	initiationBodyBytes = initiationHeaderBytes + noiseBytes
	initiationBytes     = initiationBodyBytes + macBytes
	responseBytes       = responseHeaderBytes + noiseBytes + macBytes
	challengeBytes      = challengeHeaderBytes + cookieBytes + macBytes
	probeBytes          = probeHeaderBytes + 2*stampBytes + macBytes
)

// Errors of Decrypt. Only ErrCloned affects an established session.
var (
	ErrUnknownVersion = errors.New("unknown wire version")
	ErrMalformed      = errors.New("datagram has an invalid type or length")
	ErrUnknownSender  = errors.New("sender is not in the fleet")
	ErrUnknownSession = errors.New("receiver index matches no session")
	ErrAuthentication = errors.New("datagram failed authentication")
	// ErrReplay also results from a network that duplicates datagrams.
	ErrReplay      = errors.New("datagram is a duplicate or is too old")
	ErrRateLimited = errors.New("too many forged initiations; key agreement is rate limited")
	// ErrCloned means that the datagram is authentic, but IsCloned is true for its sender.
	ErrCloned = errors.New("the key of the sender has two live holders")
)
