package api

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"

	"capline/internal/proto/ident"
)

// Any reply may grow with history. So the directory's leader keeps a long one for a while, and the Caller fetches its bytes in pages.
// All of them are of one moment, which the pages of a list with a cursor would not be.

// ReplyPages returns PageBytes of a long reply, or the rest of it. It gives NotFound if the reply is no longer kept.
var ReplyPages = Method[ReplyPageRequest, SegmentBytes]{Name: "reply-page", Roles: []Role{Owner, Customer, Operator}}

// longestWhole is the most bytes that a reply has in one piece. It has room for a megabyte or two of a blob, as JSON.
const longestWhole = 2 * PageBytes

// A ReplyPageRequest asks for the bytes From a place on.
type ReplyPageRequest struct {
	Name ident.Hash `json:"name"`
	From int        `json:"from"`
}

// A Keeper keeps a long reply for ReplyPages, under the token that asked for it.
type Keeper func(name ident.Hash, reply []byte) error

// A longReply is named by its bytes. So if a call must be repeated, and the answer is the same, the pages that have come still count.
type longReply struct {
	Name  ident.Hash `json:"name"`
	Kind  byte       `json:"kind"`
	Bytes int        `json:"bytes"`
}

func nameLongReply(kind byte, plaintext []byte) longReply {
	return longReply{sha256.Sum256(plaintext), kind, len(plaintext)}
}

func (l *longReply) Error() string {
	return fmt.Sprintf("the reply has %d bytes, and comes in pages", l.Bytes)
}

var errPagesGone = errors.New("the ledger no longer has the rest of a long reply")

// A joiner has the pages that a call's attempts have fetched.
type joiner struct {
	of     longReply
	joined []byte
}

func (j *joiner) join(ctx context.Context, c *Caller, t *transfer, long longReply, reply any) error {
	if long != j.of {
		j.of, j.joined = long, make([]byte, 0, long.Bytes)
	}
	for len(j.joined) < long.Bytes {
		page, err := ReplyPages.Call(ctx, c, ReplyPageRequest{long.Name, len(j.joined)})
		if CodeOf(err) == NotFound || err == nil && len(page.Bytes) == 0 {
			return errPagesGone
		} else if err != nil {
			return err
		}
		j.joined = append(j.joined, page.Bytes...)
		t.reach(len(j.joined))
	}
	return decodeReply(long.Kind, j.joined, reply)
}
