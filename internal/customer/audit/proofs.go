package audit

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"capline/internal/proto/api"
	"capline/internal/proto/attest"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// A proof is what the cluster has signed of one slice.
type proof struct {
	keys     attest.Public
	manifest *pack.Manifest
	seed     ident.Hash
	// outcome is nil unless the checkpoint has one. results is the digest in that, or in an earlier checkpoint's.
	outcome *attest.Outcome
	results ident.Hash
}

// checkFirst checks who signed, and that the bundle has the expected job and all its slices. It returns the job's own manifest.
func (report *Report) checkFirst(bundle *Bundle, known Known) (*pack.Manifest, error) {
	if err := json.Unmarshal(bundle.Keys, new(attest.Public)); err != nil {
		return nil, violation(Signature, "the cluster's public keys cannot be read")
	}
	report.ClusterPinned = known.Cluster != (ident.Hash{})
	switch {
	case !report.ClusterPinned || known.Cluster == report.Cluster:
	case known.Cluster != api.AttestPin(bundle.Keys):
		return nil, violation(Signature, "the record is signed with the keys %v, and not the expected %v", report.Cluster, known.Cluster)
	default:
		return nil, violation(Signature, "the job ran only in a rehearsal of a restore, and not in the cluster %v", known.Cluster)
	}
	manifest, err := pack.DecodeManifest(bundle.Manifest, report.Manifest)
	if err != nil {
		return nil, violation(Manifest, "%v", err)
	}
	report.Job, report.Terms = manifest.Job, manifest.Slice.Whole(manifest.Terms)
	if known.Job != (ident.Job{}) && known.Job != manifest.Job {
		return nil, violation(Manifest, "the record is that of job %v, and not of job %v", manifest.Job, known.Job)
	}
	report.ManifestPinned = len(known.Manifests) > 0
	if report.ManifestPinned && !slices.Contains(known.Manifests, report.Manifest) {
		return nil, violation(Manifest, "the job ran under the manifest %v, which is not the one that was submitted", report.Manifest)
	}
	if manifest.Slice.Index > 0 {
		return nil, violation(Manifest, "the record is that of one slice of job %v", manifest.Slice.Job)
	}
	if len(bundle.Later) != len(manifest.Later) {
		return nil, violation(Manifest, "the job ran in %d slices, and the record has %d", 1+len(manifest.Later), 1+len(bundle.Later))
	}
	return manifest, nil
}

// checkLater holds a later slice to the first one's signer, and to the manifest that the first one's names.
func checkLater(slice, first *Bundle, named pack.Source) (*pack.Manifest, error) {
	if slice.signer() != first.signer() {
		return nil, violation(Signature, "the record is signed with the keys %v, and the first slice's with %v", slice.signer(), first.signer())
	}
	manifest, err := pack.DecodeManifest(slice.Manifest, named.Manifest)
	if err != nil || manifest.Job != named.Job {
		return nil, violation(Manifest, "the slice ran under another manifest than the job's names")
	}
	return manifest, nil
}

// checkProof checks that the signature covers the records. It leaves the seed to checkSeed.
func checkProof(slice *Bundle, manifest *pack.Manifest) (p proof, _ error) {
	p.manifest = manifest
	if err := json.Unmarshal(slice.Keys, &p.keys); err != nil {
		return p, violation(Signature, "the cluster's public keys cannot be read")
	}
	covered, err := p.keys.VerifyCheckpoint(slice.Checkpoint, manifest.Job, slice.Records)
	if err != nil {
		return p, violation(Signature, "%v", err)
	}
	if covered != len(slice.Records) {
		return p, violation(Signature, "the signature covers only %d of the transcript's %d records", covered, len(slice.Records))
	}
	p.outcome, err = p.keys.VerifyOutcome(slice.Checkpoint)
	if err != nil {
		return p, violation(Signature, "%v", err)
	} else if p.outcome != nil {
		p.results = p.outcome.Results
	}
	return p, nil
}

func (p *proof) checkSeed(slice *Bundle) (err error) {
	manifest := sha256.Sum256(slice.Manifest)
	seeder, _ := p.keys.SeederOf(manifest, slice.Proof)
	p.seed, err = seeder.VerifySeed(manifest, slice.Proof)
	if err != nil {
		return violation(Seed, "%v", err)
	}
	return nil
}

// compareEarlier demands that each slice carries on from its note in a checkpoint.
func compareEarlier(earlier Checkpoint, parts []*Bundle, proofs []proof) error {
	unfit := func(cause error) error {
		return api.Errorf(api.Invalid, "%s cannot be compared, as it is damaged or belongs to another job: %v", earlier.Source, cause)
	}
	notes := bytes.Split(earlier.Note, []byte(betweenNotes))
	if len(notes) != len(parts) {
		return unfit(fmt.Errorf("it covers %d slices, and the job has %d", len(notes), len(parts)))
	}
	return eachSlice(len(parts), func(i int) error {
		if err := proofs[i].checkEarlier(notes[i], parts[i].Records); errors.Is(err, attest.ErrContradicted) {
			return violation(History, "this history does not carry on from the one that the cluster signed in %s: %v", earlier.Source, err)
		} else if err != nil {
			return unfit(err)
		}
		return nil
	})
}

// checkEarlier also holds the cluster to results that it has signed before, even if it signs none now.
func (p *proof) checkEarlier(note []byte, records [][]byte) error {
	keys := p.keys.SignerOf(note)
	if _, err := keys.VerifyCheckpoint(note, p.manifest.Job, records); err != nil {
		return err
	}
	outcome, err := keys.VerifyOutcome(note)
	if outcome == nil {
		return err
	}
	p.results = cmp.Or(p.results, outcome.Results)
	if p.results != outcome.Results {
		return fmt.Errorf("%w: it was signed for other results", attest.ErrContradicted)
	}
	return nil
}
