package control

import (
	"context"

	"capline/internal/ledger/escrow"
	"capline/internal/proto/api"
	"capline/internal/proto/pack"
)

// readPack gives a customer its own ciphertext.
func (c *caller) readPack(ctx context.Context, request api.PackRequest) (page api.SegmentBytes, _ error) {
	kept, err := c.findKept(request.Job)
	if err != nil {
		return page, err
	}
	key, offset := pack.Layout{Job: request.Job, First: request.First}.Key(), int64(request.Offset)
	info, err := c.Blobs.Stat(ctx, key)
	if err == nil && info.Size > offset {
		page.Bytes = make([]byte, min(api.PageBytes, info.Size-offset))
		err = c.Blobs.ReadAt(ctx, key, page.Bytes, offset)
	}
	if escrow.IsLost(err) {
		err = api.Errorf(api.Damaged, "the blob store lacks some of the job's documents, in %s", key)
	}
	return page, c.unlessOvertaken(ctx, &kept, err)
}
