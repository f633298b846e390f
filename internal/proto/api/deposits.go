package api

import (
	"crypto/sha256"

	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
)

// Calls about deposits. A deposit is a job's folder as the cluster keeps it: a row of entries that only grows, each with some files.
// They are sealed under a key of the job's own, which is wrapped under the customer's deposit key. The cluster has neither.
var (
	GetDepositKey = Method[None, DepositKey]{Name: "deposit-key", Roles: customers}
	// SetDepositKey returns the key that stands, which is another if that Number was taken.
	SetDepositKey = Method[DepositKey, DepositKey]{Name: "set-deposit-key", Roles: customers}
	GetDeposit    = Method[DepositRef, Deposit]{Name: "deposit", Roles: customers}
	// WrapDeposit returns the wrap that stands under the present deposit key, which is the first that was offered.
	WrapDeposit = Method[DepositWrap, []byte]{Name: "wrap-deposit", Roles: customers}
	// PutDepositPiece reports whether the place was free. No piece is ever replaced, so that orders two writers' entries.
	PutDepositPiece = Method[DepositPiece, bool]{Name: "put-deposit-piece", Roles: customers}
	GetDepositPiece = Method[DepositPiece, SegmentBytes]{Name: "get-deposit-piece", Roles: customers}
	// ReadFunction gives back a job's module, or its data's index or a part of that, none of which a deposit has.
	ReadFunction = Method[FunctionBlob, SegmentBytes]{Name: "read-function", Roles: customers}
)

// Limits on deposits.
const (
	// DepositPieceBytes is the most that a piece has, when it is sealed.
	DepositPieceBytes = 1<<20 + 256
	// MaxDepositKeys is how many keys a customer can have had.
	MaxDepositKeys = 1000
)

// A DepositKey is what the cluster knows of a customer's latest key.
type DepositKey struct {
	// Account and ListKey are a ListIndex's Account and Key.
	Account ident.Hash `json:"account,omitzero"`
	ListKey ident.Hash `json:"list_key,omitzero"`
	// Number counts the customer's keys, and is zero if it has none.
	Number uint32 `json:"number"`
	// Name is the DepositKeyName of the key's proof. It is zero if the store has damaged it, and the key is then offered again.
	Name ident.Hash `json:"name,omitzero"`
	// Earlier has the keys before it, sealed under it.
	Earlier []byte `json:"earlier,omitempty"`
}

// DepositKeyName names a key by its proof, which follows from the key and opens nothing.
func DepositKeyName(proof ident.Hash) ident.Hash { return sha256.Sum256(proof[:]) }

// A DepositRef names a job's deposit. It shows the Proof of the present key, so that one which was replaced gets no ciphertext.
type DepositRef struct {
	Job   ident.Job  `json:"job"`
	Proof ident.Hash `json:"proof"`
}

// A Deposit says what the cluster has of a job's folder.
type Deposit struct {
	// Entries is one more than the last entry's number.
	Entries uint32 `json:"entries"`
	// Wraps has the job's key, by the name of each deposit key that it is wrapped under.
	Wraps map[ident.Hash][]byte `json:"wraps,omitempty"`
}

// A DepositWrap is a job's key, under the present deposit key.
type DepositWrap struct {
	DepositRef
	Sealed []byte `json:"sealed"`
	// Alone removes the wraps under other keys, if this one stands.
	Alone bool `json:"alone,omitempty"`
}

// A DepositPiece with no Body is the head of the entry with that Number. It is put last, and stands for the whole.
// Any other is one of the pieces before a head, which names their Body.
type DepositPiece struct {
	DepositRef
	Body   ident.Hash `json:"body,omitzero"`
	Number uint32     `json:"number"`
	Sealed []byte     `json:"sealed,omitempty"`
}

func (p *DepositPiece) bulk() *[]byte { return &p.Sealed }

// A FunctionBlob names one by its SHA-256.
type FunctionBlob struct {
	Job  ident.Job  `json:"job"`
	Kind pack.Kind  `json:"kind"`
	Hash ident.Hash `json:"hash"`
}
