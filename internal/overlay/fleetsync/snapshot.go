package fleetsync

import (
	"crypto/sha256"
	"fmt"
	"net/netip"
	"slices"

	"github.com/pelham-grid/gonogo/internal/base/codec"
	"github.com/pelham-grid/gonogo/internal/domain/fleet"
)

// digest identifies the body of a fleet file. It selects a patch, and authenticates nothing.
type digest [8]byte

func computeDigest(body []byte) digest {
	sum := sha256.Sum256(body)
	return digest(sum[:])
}

// Contact is an address at which a station may be reachable.
type Contact struct {
	Station fleet.StationID
	Address netip.AddrPort
}

// step is one change of a node's fleet file.
type step struct {
	base  digest
	patch []byte
	// resultBytes is the length of the text that patch gives.
	resultBytes int
	// replaced has the addresses that the change has replaced.
	replaced []Contact
}

// Snapshot is a verified revision, with the changes that have led to it. It is immutable, so any number of nodes may share one.
// The functions that return one take about as long as parsing the file.
type Snapshot struct {
	// Fleet is signed, except in the result of NewEmptySnapshot.
	Fleet   *fleet.Fleet
	signers []fleet.Signer
	body    []byte
	digest  digest
	// steps is oldest first.
	steps []step
	// An update is patches, each after its length, and then the signature. log is the update with all steps, whose
	// suffixes are the updates from the later bases. complete is the update for any other base.
	log, complete []byte
}

// NewEmptySnapshot returns the state of a node that has no fleet file. provisional lists the nodes that it can ask for one.
func NewEmptySnapshot(provisional *fleet.Fleet, signers []fleet.Signer) *Snapshot {
	return &Snapshot{Fleet: provisional, signers: signers}
}

// NewSnapshot verifies f. history is the result of EncodeHistory for f; anything else is ignored. Its errors are a *Refusal.
func NewSnapshot(f *fleet.Fleet, signers []fleet.Signer, history []byte) (*Snapshot, error) {
	if err := verifySignature(f.GetSignedFile(), signers); err != nil {
		return nil, err
	}
	steps, target, err := decodeHistory(history)
	if err != nil || target != computeDigest(f.GetSignedFile().Body) {
		steps = nil
	}
	return buildSnapshot(f, signers, steps), nil
}

func verifySignature(file *fleet.SignedFile, signers []fleet.Signer) error {
	if err := file.Verify(signers); err != nil {
		return &Refusal{ReasonSignature, err}
	}
	return nil
}

func buildSnapshot(f *fleet.Fleet, signers []fleet.Signer, steps []step) *Snapshot {
	file := f.GetSignedFile()
	first, byteCount := len(steps), 0
	for ; first > max(len(steps)-maxSteps, 0) && byteCount < maxHistoryBytes; first-- {
		byteCount += len(steps[first-1].patch)
	}
	s := &Snapshot{Fleet: f, signers: signers, body: file.Body, digest: computeDigest(file.Body), steps: steps[first:]}
	for _, step := range s.steps {
		s.log = codec.AppendBytes(s.log, step.patch)
	}
	s.log = append(s.log, file.Signature[:]...)
	s.complete = append(codec.AppendBytes(nil, computePatch(nil, file.Body)), file.Signature[:]...)
	return s
}

// findUpdate returns the shortest update that a node whose file has the digest base accepts.
func (s *Snapshot) findUpdate(base digest) []byte {
	expandedBytes := 0
	for _, step := range s.steps {
		expandedBytes += step.resultBytes
	}
	for index, rest := 0, codec.NewReader(s.log); index < len(s.steps); index++ {
		if s.steps[index].base == base && rest.Len() < len(s.complete) && expandedBytes <= maxExpandedBytes {
			return s.log[len(s.log)-rest.Len():]
		}
		rest.ReadBytes(rest.Len())
		expandedBytes -= s.steps[index].resultBytes
	}
	return s.complete
}

// listFormerAddresses returns the addresses that station has had in the steps, newest first.
func (s *Snapshot) listFormerAddresses(station fleet.StationID) (addresses []netip.AddrPort) {
	for _, step := range slices.Backward(s.steps) {
		for _, contact := range step.replaced {
			if contact.Station == station && !slices.Contains(addresses, contact.Address) {
				addresses = append(addresses, contact.Address)
			}
		}
	}
	return addresses
}

// AcceptFile returns the successor of s with the signed fleet file content, or s if that is its own file. Its errors are a *Refusal.
func (s *Snapshot) AcceptFile(content []byte) (*Snapshot, error) {
	if len(content) > fleet.MaxFileBytes {
		return nil, &Refusal{ReasonOversized, fmt.Errorf("it is larger than the limit of %d MiB", fleet.MaxFileBytes>>20)}
	}
	file := fleet.SplitSignature(content)
	if err := verifySignature(file, s.signers); err != nil {
		return nil, err
	} else if slices.Equal(file.Body, s.body) {
		return s, nil
	}
	return s.acceptVerified(file, s.body, nil)
}

// acceptUpdate is AcceptFile for a result of another node's findUpdate.
func (s *Snapshot) acceptUpdate(update []byte) (*Snapshot, error) {
	file := &fleet.SignedFile{Body: s.body}
	patchBytes := max(len(update)-len(file.Signature), 0)
	copy(file.Signature[:], update[patchBytes:])
	var steps []step
	var previousBody []byte
	remainingBytes := maxExpandedBytes
	for reader := codec.NewReader(update[:patchBytes]); reader.Len() > 0 || len(steps) == 0; {
		patch := reader.ReadBytes(reader.Len())
		if reader.Err() != nil || len(steps) == maxSteps {
			return nil, &Refusal{ReasonMalformed, fmt.Errorf("it is not 1 to %d whole patches and a signature", maxSteps)}
		}
		body, err := applyPatch(file.Body, patch, min(remainingBytes, fleet.MaxFileBytes))
		if err != nil {
			return nil, err
		}
		remainingBytes -= len(body)
		steps = append(steps, step{base: computeDigest(file.Body), patch: patch, resultBytes: len(body)})
		previousBody, file.Body = file.Body, body
	}
	if err := verifySignature(file, s.signers); err != nil {
		return nil, err
	}
	// The last patch is computed again, since it may be the complete file.
	return s.acceptVerified(file, previousBody, steps[:len(steps)-1])
}

// acceptVerified takes a file whose signature is valid. earlierSteps lead from s to previousBody.
func (s *Snapshot) acceptVerified(file *fleet.SignedFile, previousBody []byte, earlierSteps []step) (*Snapshot, error) {
	next, err := file.Parse()
	switch {
	case err != nil:
		return nil, &Refusal{ReasonMalformed, err}
	case s.body == nil:
		return buildSnapshot(next, s.signers, nil), nil
	case next.GetSerial() <= s.Fleet.GetSerial():
		return nil, &Refusal{ReasonOutdated, fmt.Errorf("its serial number %d is not above %d", next.GetSerial(), s.Fleet.GetSerial())}
	case !next.HasSignerListsOf(s.Fleet):
		return nil, &Refusal{ReasonSignature, fmt.Errorf("it lacks a change of signers that serial number %d has", s.Fleet.GetSerial())}
	}
	if err := s.Fleet.CheckSuccessor(next); err != nil {
		return nil, &Refusal{ReasonOutdated, err}
	}
	last := step{base: computeDigest(previousBody), patch: computePatch(previousBody, file.Body), resultBytes: len(file.Body)}
	for _, station := range s.Fleet.Stations() {
		if moved := next.FindByID(station.ID); moved != nil && moved.Address != station.Address {
			last.replaced = append(last.replaced, Contact{station.ID, station.Address})
		}
	}
	return buildSnapshot(next, s.signers, slices.Concat(s.steps, earlierSteps, []step{last})), nil
}
