package jobdir

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/keys"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// MakeImprint gives one to the folder of a whole upload, by reading that back from the cluster.
func (j Listing) MakeImprint(ctx context.Context, caller *api.Caller) error {
	return j.saveImprint(readBackFile, func(w io.Writer) error {
		for _, slice := range j.Slices() {
			if err := j.readBack(ctx, caller, slice, w); err != nil {
				return err
			}
		}
		return nil
	})
}

func (j Listing) readBack(ctx context.Context, caller *api.Caller, slice Slice, imprint io.Writer) error {
	offset, jobKeys := slice.Place.First, j.Keys()
	for first := uint32(0); first < slice.Groups; {
		data, err := fetchPack(ctx, caller, slice.ID, first)
		if err != nil {
			return err
		}
		l, err := pack.Verify(data)
		if err != nil || l.First != first || l.Groups == 0 {
			return fmt.Errorf("reading the upload back from group %d on: %w", offset+first, cmp.Or(err, pack.ErrDamaged))
		}
		for ; first < l.First+l.Groups; first++ {
			docs, err := openInPack(l, data, first, jobKeys.Group(offset+first))
			if err == nil {
				_, err = imprint.Write(sent.ImprintOf(docs))
			}
			if err != nil {
				return fmt.Errorf("reading group %d back: %w", offset+first, err)
			}
		}
	}
	return nil
}

func fetchPack(ctx context.Context, caller *api.Caller, slice ident.Job, first uint32) (data []byte, _ error) {
	for {
		page, err := api.ReadPack.Call(ctx, caller, api.PackRequest{Job: slice, First: first, Offset: uint32(len(data))})
		if data = append(data, page.Bytes...); err != nil || len(page.Bytes) < api.PageBytes || len(data) > pack.MaxBytes {
			return data, err
		}
	}
}

func openInPack(l pack.Layout, data []byte, group uint32, key keys.GroupKey) ([][]byte, error) {
	entry, err := l.Entry(l.Offsets(group).Of(data))
	if err != nil {
		return nil, err
	}
	plaintext, _, err := key.Open(nil, entry.Of(data)[:entry.RecordLen()])
	if err != nil {
		return nil, err
	}
	return function.DecodeGroup(nil, plaintext)
}
