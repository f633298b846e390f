package api

import (
	"slices"

	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// Calls about the lists of the documents that a customer has sent. The cluster keeps each list sealed
// to the customer's key, of which it has only the public half.
var (
	Lists = Method[None, ListIndex]{Name: "lists", Roles: customers}
	// SetListKey returns the public key that stands, which is the first that was ever offered.
	SetListKey = Method[ident.Hash, ident.Hash]{Name: "set-list-key", Roles: customers}
	// PutList stores a part of a list for good. Part 0 is sent last, and so stands for the whole.
	PutList = Method[ListPart, None]{Name: "put-list", Roles: customers}
	GetList = Method[ListPart, []byte]{Name: "get-list", Roles: customers}
	// PutSupplement and GetSupplement are those calls for a Supplement.
	PutSupplement = Method[SupplementPart, None]{Name: "put-supplement", Roles: customers}
	GetSupplement = Method[SupplementPart, []byte]{Name: "get-supplement", Roles: customers}
	// Release reports whether an upload's documents may be sent again: all its runs have ended without a grant.
	// If so, it can never be run again.
	Release = Method[JobRef, bool]{Name: "release", Roles: customers}
	// Unread reports what Release would, and changes nothing.
	Unread = Method[JobRef, bool]{Name: "unread", Roles: customers}
	// NoteKeptNothing sets an Upload's KeptNothing, which earlier releases did not record.
	NoteKeptNothing = Method[JobRef, None]{Name: "note-kept-nothing", Roles: customers}
)

// Limits on a list.
const (
	// ListPartBytes is the size of each part but the last, before it is sealed.
	ListPartBytes = 1 << 20
	// MaxListParts has room for the most documents that an input may have.
	MaxListParts = 40000
)

// Overtaken answers a submit whose documents have yet to be compared with a list that is new.
// It never reaches a client's user, since they are compared and submitted again.
const Overtaken Code = "overtaken"

// A ListIndex has all the uploads that may have spent a customer's budget, oldest first.
type ListIndex struct {
	// Account names the customer for good, and Key is its public key, or zero if it has none yet.
	Account ident.Hash `json:"account"`
	Key     ident.Hash `json:"key,omitzero"`
	// Version counts within one Incarnation of the cluster.
	Incarnation ident.Hash `json:"incarnation"`
	Version     uint64     `json:"version"`
	Uploads     []Upload   `json:"uploads"`
	// AddedBy has the incarnations that stored parts for a job that was open already. They need not have stored its part 0.
	AddedBy []ident.Hash `json:"added_by,omitempty"`
	// Lost names the last time that the blob store was found to have gone back, or is zero.
	Lost uint64 `json:"lost,omitempty"`
}

// Age orders uploads from the oldest. Those that the cluster does not know come first.
func (x *ListIndex) Age(upload ident.Job) int {
	return slices.IndexFunc(x.Uploads, func(u Upload) bool { return u.Job == upload })
}

// An Upload is a job that is no rerun.
type Upload struct {
	Job ident.Job `json:"job"`
	// Listed is unset for an upload of an earlier release, until its list is brought in.
	Listed bool `json:"listed,omitempty"`
	// StoredBy is the incarnation of the cluster that stored the list, or zero if the blob store lacks it.
	StoredBy ident.Hash `json:"stored_by,omitzero"`
	Released bool       `json:"released,omitempty"`
	// Gone tells that the job was deleted, or that a restore has forgotten it.
	Gone bool `json:"gone,omitempty"`
	// KeptNothing tells a login that cannot read the list that the job kept no document from volunteers. Without it, the job may have.
	KeptNothing bool `json:"kept_nothing,omitempty"`
	// Readers has the conditions of all the upload's runs.
	Readers job.Readers `json:"readers,omitzero"`
	// Supplements has those that are whole. Any one of them will do.
	Supplements []Supplement `json:"supplements,omitempty"`
}

// A Supplement is a fuller list of the documents of an earlier release's upload. The customer chooses its Name.
type Supplement struct {
	Name     ident.Hash `json:"name"`
	StoredBy ident.Hash `json:"stored_by"`
}

// A SupplementPart is a ListPart of the Supplement with that Name.
type SupplementPart struct {
	ListPart
	Name ident.Hash `json:"name"`
}

// A ListPart names a part of a list. It has Sealed when it is put, and StoredBy when it is asked for.
type ListPart struct {
	Job      ident.Job  `json:"job"`
	Number   uint32     `json:"number"`
	Sealed   []byte     `json:"sealed,omitempty"`
	StoredBy ident.Hash `json:"stored_by,omitzero"`
}

func (p *ListPart) bulk() *[]byte { return &p.Sealed }

// Compared says which lists a new upload was compared with: those of the ListIndex with Version, and those of Besides.
type Compared struct {
	Version uint64      `json:"version"`
	Besides []ident.Job `json:"besides,omitempty"`
}
