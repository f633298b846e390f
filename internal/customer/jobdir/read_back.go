package jobdir

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// MakeImprint gives one to the folder of a whole upload, by reading that back from the cluster.
func (j *Job) MakeImprint(ctx context.Context, caller *api.Caller) error {
	return j.saveImprint(readBackFile, func(w io.Writer) error {
		for first := uint32(0); first < j.record.Terms.Groups; {
			data, err := j.fetchPack(ctx, caller, first)
			if err != nil {
				return err
			}
			l, err := pack.Verify(data)
			if err != nil || l.First != first || l.Groups == 0 {
				return fmt.Errorf("reading the upload back from group %d on: %w", first, cmp.Or(err, pack.ErrDamaged))
			}
			for ; first < l.First+l.Groups; first++ {
				docs, err := j.openInPack(l, data, first)
				if err == nil {
					_, err = w.Write(sent.ImprintOf(docs))
				}
				if err != nil {
					return fmt.Errorf("reading group %d back: %w", first, err)
				}
			}
		}
		return nil
	})
}

func (j *Job) fetchPack(ctx context.Context, caller *api.Caller, first uint32) (data []byte, _ error) {
	for {
		page, err := api.ReadPack.Call(ctx, caller, api.PackRequest{Job: j.ID(), First: first, Offset: uint32(len(data))})
		if data = append(data, page.Bytes...); err != nil || len(page.Bytes) < api.PageBytes || len(data) > pack.MaxBytes {
			return data, err
		}
	}
}

func (j *Job) openInPack(l pack.Layout, data []byte, group uint32) ([][]byte, error) {
	entry, err := l.Entry(l.Offsets(group).Of(data))
	if err != nil {
		return nil, err
	}
	plaintext, _, err := j.Keys().Group(group).Open(nil, entry.Of(data)[:entry.RecordLen()])
	if err != nil {
		return nil, err
	}
	return function.DecodeGroup(nil, plaintext)
}
