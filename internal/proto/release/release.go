// Package release checks what scripts/release builds and signs.
//
// Workers of every age read this, so later releases may only add to it. The signature covers the checksums, and those
// cover the archives and the note, which has the release's name and date.
package release

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"
	"time"

	"golang.org/x/mod/semver"

	"capline/internal/base/build"
	"capline/internal/proto/ident"
)

// The files beside a release's archives.
const (
	SumsFile      = "SHA256SUMS"
	SignatureFile = "SHA256SUMS.sig"
	NoteFile      = "release.json"
)

// MaxArchive is the size of the largest archive, which a worker holds in memory. MaxSigned is that of each file beside it.
const MaxArchive, MaxSigned = 128 << 20, 64 << 10

// A Note names a release.
type Note struct {
	Version string `json:"version"`
	// Date is that of its commit, in Unix seconds. It is zero for a program that does not know its own.
	Date int64 `json:"date"`
}

// Own is this program's.
func Own() Note { return Note{build.Version(), build.Date()} }

func (n Note) String() string {
	return n.Version + " of " + time.Unix(n.Date, 0).UTC().Format(time.DateTime)
}

// Before reports whether n is older by its date, or by its number. A fix to an old release has a late date.
func (n Note) Before(other Note) bool {
	// Git names a later commit v1.2.0-3-gabcdef0, which as a version would come before v1.2.0.
	own, _, _ := strings.Cut(n.Version, "-")
	others, _, _ := strings.Cut(other.Version, "-")
	return n.Date < other.Date || semver.IsValid(own) && semver.Compare(own, others) < 0
}

// Signed has the three small files of a release.
type Signed struct {
	Sums      []byte `json:"sums"`
	Signature []byte `json:"signature"`
	Note      []byte `json:"note"`
}

// A Release is what its Signer has vouched for.
type Release struct {
	Note
	Signer Key
	// Hashes is by file name.
	Hashes map[string]ident.Hash
}

// Verify returns a release that is signed with the key.
func (s Signed) Verify(key Key) (Release, error) {
	r, err := s.Open()
	if err == nil && r.Signer != key {
		return Release{}, ErrOtherKey
	}
	return r, err
}

// Open is Verify for whoever signed it.
func (s Signed) Open() (Release, error) {
	key, err := signer(s.Signature, s.Sums)
	if err != nil {
		return Release{}, err
	}
	r := Release{Signer: key, Hashes: map[string]ident.Hash{}}
	for line := range strings.Lines(string(s.Sums)) {
		sum, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		var hash ident.Hash
		if hash.UnmarshalText([]byte(sum)) == nil {
			r.Hashes[strings.TrimLeft(name, " *")] = hash
		}
	}
	if err := r.Check(NoteFile, s.Note); err != nil {
		return Release{}, err
	}
	if json.Unmarshal(s.Note, &r.Note) != nil || r.Version == "" || r.Date <= 0 {
		return Release{}, errors.New("its " + NoteFile + " lacks a version or a date")
	}
	return r, nil
}

// Check reports a file that is not the one that was signed.
func (r Release) Check(name string, content []byte) error {
	if hash, listed := r.Hashes[name]; !listed {
		return fmt.Errorf("its checksums do not list %s", name)
	} else if hash != sha256.Sum256(content) {
		return fmt.Errorf("its %s is damaged: it does not have the checksum that was signed", name)
	}
	return nil
}

// IsVolunteers reports whether a file is a volunteer's archive.
func (r Release) IsVolunteers(name string) bool {
	return strings.HasPrefix(name, "capline-volunteer-"+r.Version+"-")
}

// ArchiveFor names the volunteer's archive for a system.
func (r Release) ArchiveFor(os, arch string) string {
	name := fmt.Sprintf("capline-volunteer-%s-%s-%s", r.Version, os, arch)
	if os == "windows" {
		return name + ".zip"
	}
	return name + ".tar.gz"
}

// Program checks an archive, and only then returns the program in it.
func (r Release) Program(name string, archive []byte) (io.Reader, error) {
	if err := r.Check(name, archive); err != nil {
		return nil, err
	}
	if folder, isZip := strings.CutSuffix(name, ".zip"); isZip {
		files, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
		if err != nil {
			return nil, err
		}
		return files.Open(folder + "/capline.exe")
	}
	unpacked, err := gzip.NewReader(bytes.NewReader(archive))
	if err != nil {
		return nil, err
	}
	for files := tar.NewReader(unpacked); ; {
		header, err := files.Next()
		if err != nil {
			return nil, fmt.Errorf("its %s has no program: %w", name, err)
		}
		if header.Typeflag == tar.TypeReg && path.Base(header.Name) == "capline" {
			return files, nil
		}
	}
}
