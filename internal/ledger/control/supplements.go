package control

import (
	"context"
	"fmt"
	"strings"

	"capline/internal/ledger/directory"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

func (s shelf) supplementPart(incarnation ident.Hash, p api.SupplementPart) string {
	if p.Number == 0 {
		return fmt.Sprintf("%s.%s", s.part(incarnation, p.Job, 0), p.Name)
	}
	return fmt.Sprintf("%s%s.%d", s.parts(incarnation, p.Job), p.Name, p.Number)
}

// parseSupplement reads the last element of the key of a supplement's part 0.
func parseSupplement(base string) (id ident.Job, name ident.Hash, ok bool) {
	before, after, found := strings.Cut(base, ".")
	ok = found && id.UnmarshalText([]byte(before)) == nil && name.UnmarshalText([]byte(after)) == nil
	return id, name, ok
}

// putSupplement takes one also for a job that is deleted or forgotten, since its list outlasts it.
// Only part 0 makes it count, so only that goes by way of the directory, which checks the token.
func (c *caller) putSupplement(ctx context.Context, part api.SupplementPart) (api.None, error) {
	if err := checkPart(part.Number, len(part.Sealed)); err != nil {
		return api.None{}, err
	}
	if isStored, err := c.isListStored(ctx, part.Job); err != nil {
		return api.None{}, err
	} else if !isStored {
		return api.None{}, api.Errorf(api.NotFound, "there is no list of job %s", part.Job)
	}
	if err := c.checkListsFit(ctx, part.Job); err != nil {
		return api.None{}, err
	}
	c.Room.AddToLists(c.id, int64(len(part.Sealed)))
	key := c.shelf().supplementPart(c.Vault.Incarnation(), part)
	if part.Number == 0 {
		return api.None{}, c.addPart(ctx, directory.Part{Key: key, Sealed: part.Sealed})
	}
	return api.None{}, c.storePart(ctx, key, part.Sealed)
}

// checkListsFit holds supplements to the customer's quota, since nothing else bounds their number.
func (c *caller) checkListsFit(ctx context.Context, id ident.Job) error {
	noJob := &job.Order{Customer: c.id}
	if c.Room.KnowsListsFit(c.directory, noJob) {
		return nil
	}
	own, others, err := c.measureLists(ctx, id)
	if err != nil {
		return err
	}
	c.Room.NoteLists(c.id, own+others)
	if !c.Room.KnowsListsFit(c.directory, noJob) {
		return api.Errorf(api.Refused, "the fuller list of the documents in job %s would pass your quota of stored bytes: delete a job, or ask the operator for more", id)
	}
	return nil
}

func (c *caller) getSupplement(ctx context.Context, part api.SupplementPart) ([]byte, error) {
	return c.readPart(ctx, c.shelf().supplementPart(part.StoredBy, part), part.ListPart)
}
