package attest

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"hash"
	"slices"

	"golang.org/x/mod/sumdb/note"

	"capline/internal/base/codec"
	"capline/internal/proto/ident"
)

// An Outcome is what a transcript does not say of a job that has ended. It is signed in a line of its own under the
// checkpoint, as a cosigner's time is. Earlier releases take that for a stranger's signature, and pass over it.
type Outcome struct {
	// Results is the sum of a ResultsHash.
	Results ident.Hash
	// Restored tells that a restore ended the job, so that the transcript stops at the backup.
	Restored bool
}

const outcomeName = "capline-outcome"

// signedOver begins as no checkpoint does, and ties the outcome to one.
func (o Outcome) signedOver(checkpoint []byte) []byte {
	return slices.Concat([]byte("capline outcome v1\n"), o.encode(), checkpoint)
}

func (o Outcome) encode() []byte { return codec.AppendBool(o.Results[:], o.Restored) }

type outcomeSigner struct {
	note.Signer
	outcome Outcome
}

func (outcomeSigner) Name() string { return outcomeName }

func (s outcomeSigner) Sign(checkpoint []byte) ([]byte, error) {
	signature, err := s.Signer.Sign(s.outcome.signedOver(checkpoint))
	return append(s.outcome.encode(), signature...), err
}

// LastCheckpoint is Checkpoint for a job that has ended.
func (s *Signer) LastCheckpoint(job ident.Job, records [][]byte, outcome Outcome) ([]byte, error) {
	text, err := checkpointText(job, records)
	if err != nil {
		return nil, err
	}
	return note.Sign(&note.Note{Text: text}, s.notes, outcomeSigner{s.notes, outcome})
}

// VerifyOutcome returns a checkpoint's outcome, or nil if the job had not ended or an earlier release signed.
func (p Public) VerifyOutcome(checkpoint []byte) (*Outcome, error) {
	signed, verifier, err := p.open(checkpoint)
	if err != nil {
		return nil, err
	}
	at := slices.IndexFunc(signed.UnverifiedSigs, func(s note.Signature) bool { return s.Name == outcomeName })
	if at < 0 {
		return nil, nil
	}
	var line struct {
		KeyHash uint32
		Outcome Outcome
	}
	data, _ := base64.StdEncoding.DecodeString(signed.UnverifiedSigs[at].Base64) // Opening the note has tried that.
	if n, err := binary.Decode(data, binary.BigEndian, &line); err != nil || !verifier.Verify(line.Outcome.signedOver([]byte(signed.Text)), data[n:]) {
		return nil, errors.New("the job's outcome under the checkpoint is not signed by this cluster")
	}
	return &line.Outcome, nil
}

// A ResultsHash takes a job's accepted results in order, the groups' and then the combines'.
// It leaves out whether each is disputed, which a later merge can change.
type ResultsHash struct {
	sum     hash.Hash
	scratch []byte
}

// NewResultsHash returns one that has no results.
func NewResultsHash() *ResultsHash { return &ResultsHash{sum: sha256.New()} }

// Add takes one task's sealed result. A task that was given up has none.
func (h *ResultsHash) Add(task ident.Task, sealed []byte) {
	h.scratch = codec.AppendBytes(codec.AppendUint(h.scratch[:0], task), sealed)
	h.sum.Write(h.scratch)
}

// Sum returns the digest of those that were added.
func (h *ResultsHash) Sum() ident.Hash { return ident.Hash(h.sum.Sum(nil)) }
