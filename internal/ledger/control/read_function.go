package control

import (
	"context"
	"errors"

	"capline/internal/base/blob"
	"capline/internal/proto/api"
	"capline/internal/proto/pack"
)

// readFunction gives a customer the module or the data of its own job. The customer checks them against their hashes.
func (c *caller) readFunction(ctx context.Context, request api.FunctionBlob) (page api.SegmentBytes, _ error) {
	kept, err := c.findKept(request.Job)
	if err != nil {
		return page, err
	}
	switch request.Kind {
	case pack.Modules:
		page.Bytes, err = pack.Modules.Read(ctx, c.Blobs, request.Job, request.Hash)
	case pack.DataIndexes, pack.DataParts:
		var home pack.DataHome
		if home, err = pack.FindData(ctx, c.Blobs, request.Job); err == nil {
			page.Bytes, err = home.Read(ctx, c.Blobs, request.Kind, request.Hash)
		}
	default:
		return page, api.Errorf(api.Invalid, "a function has no blob of the kind %.40q", request.Kind)
	}
	if errors.Is(err, blob.ErrNotFound) || errors.Is(err, pack.ErrDamagedData) {
		err = api.Errorf(api.Damaged, "the blob store has lost or damaged some of the function of job %s: repeat its submit, which has the function", request.Job)
	}
	return page, c.unlessOvertaken(ctx, &kept, err)
}
