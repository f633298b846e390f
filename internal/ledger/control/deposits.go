package control

import (
	"bytes"
	"context"
	"fmt"
	"path"
	"strings"

	"capline/internal/base/together"
	"capline/internal/ledger/archive"
	"capline/internal/ledger/directory"
	"capline/internal/ledger/dirlog"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/job"
)

// A depositPlace is the prefix of one job's deposit. No blob of it is ever replaced, and all go with the job.
//
//	wraps/KEY        the job's key, under the deposit key of that name
//	heads/N          the head of an entry
//	bodies/BODY/N    the pieces before a head
type depositPlace string

func (p depositPlace) wraps() string { return string(p) + "wraps/" }
func (p depositPlace) heads() string { return string(p) + "heads/" }

func (p depositPlace) piece(piece api.DepositPiece) string {
	if piece.Body == (ident.Hash{}) {
		return fmt.Sprint(p.heads(), piece.Number)
	}
	return fmt.Sprintf("%sbodies/%s/%d", p, piece.Body, piece.Number)
}

// placeOfDeposit is for a job of the caller's that is not deleted, or for one that has yet to open, whose Order is then zero.
func (c *caller) placeOfDeposit(id ident.Job) (_ depositPlace, bound directory.Job, err error) {
	var isBound bool
	c.directory.Inspect(func(state *directory.State) { _, isBound = state.Job(id) })
	if isBound {
		bound, err = c.findKept(id)
	}
	return depositPlace(archive.DepositPrefix(string(c.shelf()), id)), bound, err
}

func (c *caller) deposit(ctx context.Context, ref api.DepositRef) (api.Deposit, error) {
	found := api.Deposit{Wraps: map[ident.Hash][]byte{}}
	place, _, err := c.placeOfDeposit(ref.Job)
	if err != nil {
		return found, err
	}
	err = together.Do(
		func() error { return c.checkDepositKey(ctx, ref.Proof) },
		func() error { return c.surveyDeposit(ctx, place, &found) },
	)
	return found, err
}

func (c *caller) surveyDeposit(ctx context.Context, place depositPlace, found *api.Deposit) error {
	for info, err := range c.Blobs.List(ctx, string(place)) {
		var name ident.Hash
		switch {
		case err != nil:
			return fmt.Errorf("the blob store does not list the job's deposit: %w", err)
		case strings.HasPrefix(info.Key, place.heads()):
			found.Entries = max(found.Entries, numberOfKey(info.Key)+1)
		case strings.HasPrefix(info.Key, place.wraps()) && name.UnmarshalText([]byte(path.Base(info.Key))) == nil:
			// One that is gone has just been dropped for a later one, so the call is repeated.
			found.Wraps[name], err = c.readShelved(ctx, info.Key)
			if err != nil {
				return api.Errorf(api.Unavailable, "%v", err)
			}
		}
	}
	return nil
}

func (c *caller) wrapDeposit(ctx context.Context, wrap api.DepositWrap) ([]byte, error) {
	if len(wrap.Sealed) == 0 || len(wrap.Sealed) > sealingBytes {
		return nil, api.Errorf(api.Invalid, "a wrapped key has 1 to %d bytes", sealingBytes)
	}
	place, bound, err := c.placeOfDeposit(wrap.Job)
	if err == nil {
		err = c.admitDeposit(ctx, wrap.DepositRef, &bound)
	}
	if err != nil {
		return nil, err
	}
	key, standing := place.wraps()+api.DepositKeyName(wrap.Proof).String(), wrap.Sealed
	isFirst, err := c.createShelved(ctx, key, wrap.Sealed)
	if err == nil && !isFirst {
		standing, err = c.readShelved(ctx, key)
	}
	if err != nil || !wrap.Alone || !bytes.Equal(standing, wrap.Sealed) {
		return standing, err
	}
	return standing, c.dropOtherWraps(ctx, place, key, wrap.Proof)
}

// dropOtherWraps lists them before it checks the key again, so that it never removes one under a later key.
func (c *caller) dropOtherWraps(ctx context.Context, place depositPlace, kept string, proof ident.Hash) error {
	var others []string
	for info, err := range c.Blobs.List(ctx, place.wraps()) {
		if err != nil {
			return err
		} else if info.Key != kept {
			others = append(others, info.Key)
		}
	}
	err := c.checkDepositKey(ctx, proof)
	for i := 0; i < len(others) && err == nil; i++ {
		err = c.Blobs.Delete(ctx, others[i])
	}
	return err
}

func (c *caller) admitDeposit(ctx context.Context, ref api.DepositRef, bound *directory.Job) error {
	if bound.Order.ID != ref.Job {
		if err := c.Room.AllowTicket(c.directory, c.id, ref.Job); err != nil {
			return err
		}
	}
	return c.checkDepositKey(ctx, ref.Proof)
}

func (c *caller) putDepositPiece(ctx context.Context, piece api.DepositPiece) (bool, error) {
	if len(piece.Sealed) == 0 || len(piece.Sealed) > api.DepositPieceBytes || piece.Number >= maxDepositNumber {
		return false, api.Errorf(api.Invalid, "a deposit's pieces have 1 to %d bytes, and numbers under %d", api.DepositPieceBytes, maxDepositNumber)
	}
	place, bound, err := c.placeOfDeposit(piece.Job)
	if err == nil {
		err = together.Do(
			func() error { return c.admitDeposit(ctx, piece.DepositRef, &bound) },
			func() error { return c.checkDepositFits(ctx, place, &bound) },
		)
	}
	if err != nil {
		return false, err
	}
	c.Room.AddToLists(c.id, int64(len(piece.Sealed)))
	return c.createShelved(ctx, place.piece(piece), piece.Sealed)
}

const (
	maxDepositNumber = 1 << 24
	// A deposit may pass the quota up to leastDeposit, and depositPerDocument for each of its job's. That is room for the longest IDs,
	// so a job that was admitted can always finish its upload, and one that is refused hears that from its admission.
	leastDeposit, depositPerDocument = 4 << 20, 1100
)

func (c *caller) checkDepositFits(ctx context.Context, place depositPlace, bound *directory.Job) error {
	if c.Room.KnowsListsFit(c.directory, &job.Order{Customer: c.id}) {
		return nil
	}
	var own int64
	for info, err := range c.Blobs.List(ctx, string(place)) {
		if err != nil {
			return err
		}
		own += info.Size
	}
	if own < leastDeposit+depositPerDocument*int64(bound.Order.Terms.Documents) {
		return nil
	}
	fits, err := c.doesShelfFit(ctx)
	if err == nil && !fits {
		return api.Errorf(api.Refused, "the job's deposit would pass your quota of stored bytes: delete a job, or ask the operator for more")
	}
	return err
}

// doesShelfFit measures the caller's lists and deposits.
func (c *caller) doesShelfFit(ctx context.Context) (bool, error) {
	own, others, err := c.measureLists(ctx, ident.Job{})
	if err != nil {
		return false, err
	}
	c.Room.NoteLists(c.id, own+others)
	return c.Room.KnowsListsFit(c.directory, &job.Order{Customer: c.id}), nil
}

func (c *caller) getDepositPiece(ctx context.Context, piece api.DepositPiece) (page api.SegmentBytes, _ error) {
	place, bound, err := c.placeOfDeposit(piece.Job)
	if err != nil {
		return page, err
	}
	err = together.Do(
		func() error { return c.checkDepositKey(ctx, piece.Proof) },
		func() (err error) { page.Bytes, err = c.readShelved(ctx, place.piece(piece)); return err },
	)
	if bound.Order.ID == piece.Job {
		err = c.unlessOvertaken(ctx, &bound, err)
	}
	return page, err
}

// dropDeposit is for a job that is deleted, or can never open.
func (s *Server) dropDeposit(ctx context.Context, d *dirlog.Log, customer uint32, id ident.Job) error {
	return s.Blobs.DeletePrefix(ctx, archive.DepositPrefix(string(s.shelfOf(d, customer)), id))
}
