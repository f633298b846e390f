package upload

import (
	"context"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// partsAtOnce keeps a distant link busy, in little memory.
const partsAtOnce = 8

// MendData is Data for a job that is open. It reads the job's file only if the store lacks some of it.
func (u *Uploader) MendData(ctx context.Context) error {
	return u.eachSlice(ctx, func(ctx context.Context, s *slice) error {
		if whole, err := u.hasData(ctx, s, ident.Hash(u.job.Terms().Function.Data.Index)); whole || err != nil {
			return err
		}
		return u.dataFor(ctx, s)
	})
}

func (u *Uploader) hasData(ctx context.Context, s *slice, index ident.Hash) (bool, error) {
	whole, err := u.send(ctx, s, pack.DataIndexes.Key(s.ID, index), nil)
	return whole == index, err
}

// Data sends the parts that the store lacks, so an upload that broke off carries on, and data that any job has stored is not sent again.
func (u *Uploader) Data(ctx context.Context) error { return u.eachSlice(ctx, u.dataFor) }

func (u *Uploader) dataFor(ctx context.Context, s *slice) error {
	data, err := u.job.Code().Data()
	if err != nil || data.IsZero() {
		return err
	}
	file, err := os.Open(data.Path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }() // It was only read.
	for losses := 0; ; losses++ {
		if err := u.sendData(ctx, s, data, file); api.CodeOf(err) != api.Incomplete || losses == MostLosses {
			return err
		}
	}
}

// sendData fails as Incomplete if the store loses the index meanwhile.
func (u *Uploader) sendData(ctx context.Context, s *slice, data function.DataFile, file io.ReaderAt) error {
	if err := u.put(ctx, s, pack.DataIndexes, ident.Hash(data.Index), data.PartHashes.Encode()); err != nil {
		return err
	}
	if whole, err := u.hasData(ctx, s, ident.Hash(data.Index)); whole || err != nil {
		return err
	}
	parts, ctx := errgroup.WithContext(ctx)
	parts.SetLimit(partsAtOnce)
	for number, hash := range data.PartHashes {
		parts.Go(func() error {
			if stored, err := u.send(ctx, s, pack.DataParts.Key(s.ID, hash), nil); err != nil || stored == hash {
				return err
			}
			offset, size := data.Part(number)
			part := make([]byte, size)
			if _, err := file.ReadAt(part, offset); err != nil {
				return err
			}
			return u.put(ctx, s, pack.DataParts, hash, part)
		})
	}
	return parts.Wait()
}
