package api

import (
	"capline/internal/proto/ident"
	"capline/internal/proto/release"
)

// ReleasePieceBytes is the size of each piece of an archive but its last.
const ReleasePieceBytes = 512 << 10

// Calls about releases. A worker makes the last two however old it is, so they and their envelope must never change.
var (
	// PutReleasePiece stores a piece of an archive.
	PutReleasePiece = Method[ReleasePiece, None]{Name: "put-release-piece", Roles: []Role{Operator}}
	// PublishRelease offers workers a release whose pieces are stored, in place of any other.
	PublishRelease = Method[Published, None]{Name: "publish-release", Roles: []Role{Operator}}
	// GetRelease fails with NotFound if there is none.
	GetRelease = Method[None, Published]{Name: "release-offered", Roles: []Role{Owner, Operator}}
	// GetReleasePiece gives a piece with no Bytes while the cluster is sending all that it can.
	GetReleasePiece = Method[ReleasePiece, ReleasePiece]{Name: "release-piece", Roles: []Role{Owner, Operator}}
)

// Published is a release as the cluster has it. No server checks it, and no worker believes more of it than is signed.
type Published struct {
	release.Signed
	// Sizes has each archive that is stored, by its hash.
	Sizes map[ident.Hash]int64 `json:"sizes"`
}

// A ReleasePiece is a part of the archive with some hash.
type ReleasePiece struct {
	Archive ident.Hash `json:"archive"`
	Index   uint32     `json:"index"`
	Bytes   []byte     `json:"bytes,omitempty"`
}
