package api

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"maps"
	"slices"

	"capline/internal/base/codec"
	"capline/internal/base/must"
	"capline/internal/proto/ident"
)

// A change to more accounts than one call can name is still one decision. Their names are looked up first, which changes nothing,
// and the one call that makes the change has their numbers.

// NumberAccounts returns the number of each name, or NotFound.
var NumberAccounts = Method[NumbersRequest, []uint32]{Name: "number-accounts", Roles: operators}

// A NumbersRequest names accounts of one role.
type NumbersRequest struct {
	Role  Role     `json:"role"`
	Names []string `json:"names"`
}

// Numbered stands for the names of a request. A restore may give a number to another account, so it has their digest too.
type Numbered struct {
	Numbers ident.Set  `json:"numbers"`
	Digest  ident.Hash `json:"digest"`
}

// DigestOf takes names in order.
func DigestOf(names []string) ident.Hash {
	var data []byte
	for _, name := range names {
		data = codec.AppendBytes(data, []byte(name))
	}
	return sha256.Sum256(data)
}

// besideAName is more than a request has for each, as an Invitee does.
const besideAName = 100

// batchesOf cuts names into as many as a call can have, by their count and by their bytes. It returns at least one.
func batchesOf(names []string) (batches [][]string) {
	from, size := 0, 0
	for i, name := range names {
		if size += len(must.Get(json.Marshal(name))) + besideAName; i > from && (i-from == MaxBatch || size > MaxCall/2) {
			batches, from, size = append(batches, names[from:i]), i, len(must.Get(json.Marshal(name)))+besideAName
		}
	}
	return append(batches, names[from:])
}

// fit returns names as they are if one call can have them, and otherwise their numbers.
func (c *Caller) fit(ctx context.Context, role Role, names []string) ([]string, *Numbered, error) {
	batches := batchesOf(names)
	if len(batches) == 1 {
		return names, nil, nil
	}
	byNumber, numbered := map[uint32]string{}, new(Numbered)
	for _, batch := range batches {
		numbers, err := NumberAccounts.Call(ctx, c, NumbersRequest{role, batch})
		if err != nil {
			return nil, nil, err
		}
		for i, number := range numbers {
			byNumber[number] = batch[i]
			numbered.Numbers.Add(number)
		}
	}
	inOrder := make([]string, 0, len(byNumber))
	for _, number := range slices.Sorted(maps.Keys(byNumber)) {
		inOrder = append(inOrder, byNumber[number])
	}
	numbered.Digest = DigestOf(inOrder)
	return nil, numbered, nil
}

// SetTags makes the call of that name, for any number of names.
func (c *Caller) SetTags(ctx context.Context, request TagsRequest) (_ TagsReply, err error) {
	if request.Names, request.Numbered, err = c.fit(ctx, Owner, request.Names); err != nil {
		return TagsReply{}, err
	}
	return SetTags.Call(ctx, c, request)
}

// SetStanding makes the call of that name, for any number of names.
func (c *Caller) SetStanding(ctx context.Context, request StandingRequest) (_ StandingReply, err error) {
	if request.Names, request.Numbered, err = c.fit(ctx, request.Role, request.Names); err != nil {
		return StandingReply{}, err
	}
	return SetStanding.Call(ctx, c, request)
}
