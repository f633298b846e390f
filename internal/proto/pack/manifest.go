package pack

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
	"capline/internal/proto/spec"
)

const (
	// MaxPacks is the most packs in a job, which makes for at least 1 TiB.
	MaxPacks = 1 << 18
	// MaxManifestBytes is the size of the largest manifest.
	MaxManifestBytes = 32 << 20

	manifestFormat = "capline-manifest"
	// A manifest of the first version was written after the upload, and lists each pack's hash and exact size.
	listingVersion, headerVersion = 1, 2
	// One that says who may read has a version that earlier releases refuse, since they would pass over that.
	readersVersion = 3
	// So has a slice's, which they would take for a whole job.
	sliceVersion = 4
	// maxCommas is three for each pack, and room for the other fields. Counting them bounds the list of packs before
	// it is decoded, which would otherwise turn each three bytes of "{}," into a Ref.
	maxCommas = 3*MaxPacks + job.MaxExcluded + 1000
)

// A Manifest is a job's header, which is fixed before any group is uploaded. Its hash seeds the job's draws.
// It names no file or document.
type Manifest struct {
	Job   ident.Job `json:"job"`
	Terms job.Terms `json:"terms"`
	// Incarnation is the cluster's when the job was first submitted. After a restore it no longer matches,
	// so the job cannot open a second budget.
	Incarnation ident.Hash `json:"incarnation"`
	// Nonce is the customer's part of the seed.
	Nonce ident.Hash `json:"nonce"`
	// Digest covers the documents, under a key from the job's secret.
	Digest ident.Hash `json:"input_digest,omitzero"`
	// Packs hold the groups in order, from group 0. A rerun has none, and names the job that has them.
	Packs []Ref   `json:"packs"`
	Rerun *Source `json:"rerun,omitempty"`
	// A rerun that Completes an earlier one leaves out the groups for which that has sound results.
	Completes ident.Job `json:"completes,omitzero"`
	Skipped   GroupSet  `json:"skipped,omitempty"`
	// Slice is set if all of the above is about one slice of a job. The first slice's manifest names the Later ones', and so pins the whole job.
	Slice job.Slice `json:"slice,omitzero"`
	Later []Source  `json:"later_slices,omitempty"`
}

// A Source names a job and its manifest.
type Source struct {
	Job      ident.Job  `json:"job"`
	Manifest ident.Hash `json:"manifest"`
}

// A Ref describes one pack.
type Ref struct {
	// Hash is set only in a manifest that ListsHashes.
	Hash ident.Hash `json:"sha256,omitzero"`
	// Size is the most bytes that the pack may have.
	Size   uint32 `json:"size"`
	Groups uint32 `json:"groups"`
}

// ListsHashes reports whether the manifest is from before jobs were dealt while they uploaded.
func (m *Manifest) ListsHashes() bool { return !m.Terms.CountsDocuments() }

func (m *Manifest) version() int {
	if m.ListsHashes() {
		return listingVersion
	}
	if !m.Slice.IsZero() {
		return sliceVersion
	}
	if !m.Terms.Readers.IsZero() {
		return readersVersion
	}
	return headerVersion
}

type storedManifest struct {
	Format  string `json:"format"`
	Version int    `json:"version"`
	Manifest
}

// Encode returns the manifest as it is stored, which is JSON so that an auditor can read it, and its hash.
func (m *Manifest) Encode() ([]byte, ident.Hash, error) {
	if err := m.validate(); err != nil {
		return nil, ident.Hash{}, err
	}
	data, err := json.Marshal(storedManifest{manifestFormat, m.version(), *m})
	return data, sha256.Sum256(data), err
}

// DecodeManifest checks data against the hash that names it, and returns the valid manifest in it.
func DecodeManifest(data []byte, hash ident.Hash) (*Manifest, error) {
	if len(data) > MaxManifestBytes || sha256.Sum256(data) != hash {
		return nil, fmt.Errorf("manifest %s is damaged: it does not match its hash", hash)
	}
	if bytes.Count(data, []byte(",")) > maxCommas {
		return nil, fmt.Errorf("the manifest is malformed: it lists more than the limit of %d packs", MaxPacks)
	}
	var stored storedManifest
	err := json.Unmarshal(data, &stored)
	switch {
	case stored.Format == manifestFormat && stored.Version > sliceVersion:
		return nil, fmt.Errorf("the manifest is in format version %d, and this capline reads up to version %d: upgrade it", stored.Version, sliceVersion)
	case err != nil:
		return nil, fmt.Errorf("the manifest is malformed: %w", err)
	case stored.Format != manifestFormat || stored.Version != stored.version():
		return nil, errors.New("this is not a Capline manifest")
	}
	if err := stored.validate(); err != nil {
		return nil, err
	}
	return &stored.Manifest, nil
}

func (m *Manifest) validate() error {
	if err := cmp.Or(m.Terms.Validate(), m.validateSlice()); err != nil {
		return err
	}
	if len(m.Packs) > MaxPacks {
		return fmt.Errorf("the job has %d packs, and the limit is %d: split it into jobs of under 1 TiB", len(m.Packs), MaxPacks)
	}
	if documents, groups := m.Terms.Documents, uint64(m.Terms.Groups); !m.ListsHashes() && (documents < groups || documents > groups*spec.MaxGroupDocs) {
		return fmt.Errorf("the manifest is malformed: %d groups cannot hold %d documents", groups, documents)
	}
	if m.Rerun != nil && len(m.Packs) == 0 {
		return nil
	}
	var groups uint64
	for _, ref := range m.Packs {
		if !fits(ref.Groups, ref.Size) {
			return fmt.Errorf("the manifest is malformed: no pack has %d groups in %d bytes", ref.Groups, ref.Size)
		}
		groups += uint64(ref.Groups)
	}
	if groups != uint64(m.Terms.Groups) {
		return fmt.Errorf("the manifest is malformed: its packs hold %d groups, and its terms say %d", groups, m.Terms.Groups)
	}
	return nil
}

// InputBytes bounds the size of all the job's packs. It is about the size of the documents before compression.
func (m *Manifest) InputBytes() uint64 {
	var size uint64
	for _, ref := range m.Packs {
		size += uint64(ref.Size)
	}
	return size
}

// Layouts returns the layout of each pack, with the most bytes that it may have.
func (m *Manifest) Layouts() []Layout {
	layouts := make([]Layout, len(m.Packs))
	var first uint32
	for i, ref := range m.Packs {
		layouts[i] = Layout{Job: m.Job, First: first, Groups: ref.Groups, Size: ref.Size}
		first += ref.Groups
	}
	return layouts
}
