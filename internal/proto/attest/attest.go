// Package attest makes and checks the ledger's two proofs: that a job's seed follows from its manifest,
// and that a transcript is the one that the ledger stands by.
package attest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/ecvrf"
	"golang.org/x/mod/sumdb/note"
	"golang.org/x/mod/sumdb/tlog"

	"capline/internal/proto/ident"
)

// Public holds the keys that check a cluster's proofs. They are fixed with the cluster's secret, before any manifest that they seed.
type Public struct {
	// VRF is an RFC 9381 ECVRF-EDWARDS25519-SHA512-ELL2 public key.
	VRF []byte `json:"vrf"`
	// Checkpoint is a signed-note verifier key.
	Checkpoint string `json:"checkpoint"`
	// Earlier has the keys of the secrets that the cluster has left, oldest first. Jobs from their time keep their seeds.
	Earlier []Public `json:"earlier,omitempty"`
}

// Former returns what Public was under each earlier secret.
func (p Public) Former() (all []Public) {
	for i, keys := range p.Earlier {
		all = append(all, Public{keys.VRF, keys.Checkpoint, p.Earlier[:i]})
	}
	return all
}

// SignerOf returns the keys that signed a checkpoint which was kept from some earlier time: former ones, or else p.
func (p Public) SignerOf(checkpoint []byte) Public {
	for _, keys := range p.Former() {
		if _, _, err := keys.open(checkpoint); err == nil {
			return keys
		}
	}
	return p
}

// A Signer makes a cluster's proofs.
type Signer struct {
	vrf    ed25519.PrivateKey
	notes  note.Signer
	public Public
	// before is the signer of the secret before, or nil.
	before *Signer
}

// rehearsalLine ends the checkpoints of a job that only a rehearsal of a restore ran, under the real cluster's keys.
// Releases up to 525c1981 had rehearsals, and their customers may keep such bundles.
const rehearsalLine = "rehearsal\n"

// IsRehearsed reports a genuine checkpoint of such a job.
func (p Public) IsRehearsed(checkpoint []byte) bool {
	signed, _, err := p.open(checkpoint)
	return err == nil && strings.HasSuffix(signed.Text, rehearsalLine)
}

// NewSigner derives both keys from a secret seed.
func NewSigner(seed [32]byte) *Signer {
	vrfSeed := sha256.Sum256(append(seed[:], "vrf"...))
	noteSeed := sha256.Sum256(append(seed[:], "checkpoint"...))
	signerKey, verifierKey, err := note.GenerateKey(bytes.NewReader(noteSeed[:]), "capline")
	if err != nil {
		panic(err) // the reader holds a whole seed
	}
	notes, err := note.NewSigner(signerKey)
	if err != nil {
		panic(err) // the key was just generated
	}
	vrf := ed25519.NewKeyFromSeed(vrfSeed[:])
	return &Signer{vrf, notes, Public{VRF: vrf.Public().(ed25519.PublicKey), Checkpoint: verifierKey}, nil}
}

// After returns the signer as the successor of another, which may be nil.
func (s *Signer) After(before *Signer) *Signer {
	next := *s
	next.before = before
	if before != nil {
		next.public.Earlier = append(slices.Clip(before.public.Earlier), Public{VRF: before.public.VRF, Checkpoint: before.public.Checkpoint})
	}
	return &next
}

// Prove returns the proof of a job's seed, by whichever of the cluster's keys made that.
func (s *Signer) Prove(manifest, seed ident.Hash) []byte {
	made, proof := s.Seed(manifest)
	if made != seed && s.before != nil {
		return s.before.Prove(manifest, seed)
	}
	return proof
}

// Public returns the keys that check this signer's proofs.
func (s *Signer) Public() Public { return s.public }

// Seed returns the one seed that a manifest can have, and the proof of that. The proof reveals the seed.
func (s *Signer) Seed(manifest ident.Hash) (seed ident.Hash, proof []byte) {
	proof = ecvrf.Prove(s.vrf, manifest[:])
	output, err := ecvrf.ProofToHash(proof)
	if err != nil {
		panic(err) // the proof was just made
	}
	return ident.Hash(output), proof
}

// SeederOf returns the keys whose VRF made a proof: former ones, or else p.
func (p Public) SeederOf(manifest ident.Hash, proof []byte) (keys Public, isFormer bool) {
	for _, keys := range p.Former() {
		if _, err := keys.verifyVRF(manifest[:], proof); err == nil {
			return keys, true
		}
	}
	return p, false
}

// VerifySeed returns the seed that the proof establishes for the manifest, under the present key.
func (p Public) VerifySeed(manifest ident.Hash, proof []byte) (ident.Hash, error) {
	output, err := p.verifyVRF(manifest[:], proof)
	if err != nil {
		return ident.Hash{}, err
	}
	return ident.Hash(output), nil
}

func (p Public) verifyVRF(input, proof []byte) ([]byte, error) {
	if len(p.VRF) == ed25519.PublicKeySize && len(proof) == ecvrf.ProofSize {
		if ok, output := ecvrf.Verify(p.VRF, proof, input); ok {
			return output, nil
		}
	}
	return nil, errors.New("the seed's proof does not hold for this manifest under the cluster's key")
}

// Checkpoint returns a signed note that commits the ledger to these records as the start of the job's transcript.
func (s *Signer) Checkpoint(job ident.Job, records [][]byte) ([]byte, error) {
	text, err := checkpointText(job, records)
	if err != nil {
		return nil, err
	}
	return note.Sign(&note.Note{Text: text}, s.notes)
}

// ErrContradicted reports a genuine checkpoint of the job that the records do not bear out.
var ErrContradicted = errors.New("the transcript contradicts the checkpoint")

// VerifyCheckpoint checks that the ledger signed the checkpoint, and that the records begin with those that it covers.
// It returns how many those are.
func (p Public) VerifyCheckpoint(checkpoint []byte, job ident.Job, records [][]byte) (int, error) {
	signed, _, err := p.open(checkpoint)
	if err != nil {
		return 0, err
	}
	rest, ours := strings.CutPrefix(signed.Text, origin(job))
	var size int
	if _, err := fmt.Sscanln(rest, &size); !ours || err != nil || size < 0 {
		return 0, fmt.Errorf("the checkpoint is not one of job %v", job)
	}
	if size > len(records) {
		return 0, fmt.Errorf("%w: it covers %d records, and there are only %d", ErrContradicted, size, len(records))
	}
	text, err := checkpointText(job, records[:size])
	if err != nil {
		return 0, err
	}
	if text != strings.TrimSuffix(signed.Text, rehearsalLine) {
		return 0, fmt.Errorf("%w: the first %d records are not those that it covers", ErrContradicted, size)
	}
	return size, nil
}

func (p Public) open(checkpoint []byte) (*note.Note, note.Verifier, error) {
	verifier, err := note.NewVerifier(p.Checkpoint)
	if err != nil {
		return nil, nil, fmt.Errorf("the cluster's checkpoint key: %w", err)
	}
	signed, err := note.Open(checkpoint, note.VerifierList(verifier))
	if err != nil {
		return nil, nil, fmt.Errorf("the checkpoint is not signed by this cluster: %w", err)
	}
	return signed, verifier, nil
}

func origin(job ident.Job) string { return "capline transcript v1 " + job.String() + "\n" }

// checkpointText is the origin, the number of records, and their RFC 6962 root hash, a line each.
func checkpointText(job ident.Job, records [][]byte) (string, error) {
	var stored []tlog.Hash
	reader := tlog.HashReaderFunc(func(indexes []int64) ([]tlog.Hash, error) {
		hashes := make([]tlog.Hash, len(indexes))
		for i, index := range indexes {
			hashes[i] = stored[index]
		}
		return hashes, nil
	})
	for n, record := range records {
		hashes, err := tlog.StoredHashes(int64(n), record, reader)
		if err != nil {
			return "", err
		}
		stored = append(stored, hashes...)
	}
	root, err := tlog.TreeHash(int64(len(records)), reader)
	return fmt.Sprintf("%s%d\n%v\n", origin(job), len(records), root), err
}
