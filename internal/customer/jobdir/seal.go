package jobdir

import (
	"cmp"
	"context"
	"crypto/sha256"
	"io"
	"os"
	"slices"
	"sync"

	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/pack"
)

// Progress is how far sealing or uploading has come.
type Progress struct {
	// Groups of TotalGroups are done. The packs that this call has done have Bytes.
	Groups, TotalGroups int
	Bytes               int64
}

// Seal seals the input into the job's folder, without the cluster, so that Submit needs no input and has only
// to upload. It is optional, and takes as much disk as the compressed input until the job is submitted.
// The job stays in one piece, unless ChooseCut came first. progress may be nil. It is never called concurrently.
func (j Packer) Seal(ctx context.Context, in Input, progress func(Progress)) error {
	unlock, err := j.Lock()
	if err != nil {
		return err
	}
	defer unlock()
	if in.All == nil && in.Index == nil {
		return api.Errorf(api.Invalid, "the input has no documents to seal")
	}
	if err := cmp.Or(j.checkSealable(), safefile.MkdirAll(j.Path(SpoolDir))); err != nil {
		return err
	}
	k, err := j.StartPacking(ctx, in, api.Prepared{})
	if err != nil {
		return err
	}
	defer k.Close()
	if err := k.saveIDs(ctx, in); err != nil {
		return err
	}
	var mu sync.Mutex
	done := Progress{TotalGroups: in.Groups}
	return k.EachPack(ctx, wants(true), func(_ context.Context, p *Part, data []byte) error {
		// The spool is not synced: its hash is checked, and it can be sealed again.
		if err := os.WriteFile(j.Path(SpoolDir, PartName(p.number)), data, 0o600); err != nil || progress == nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		done.Groups, done.Bytes = done.Groups+int(p.Groups), done.Bytes+int64(p.Size)
		progress(done)
		return nil
	})
}

func (j Packer) checkSealable() error {
	if j.record.Version == UnshuffledVersion {
		return api.Errorf(api.Conflict, "%s was sealed by an earlier version of capline and never opened, so nobody has read any of it: submit the documents again", j.Job)
	}
	return nil
}

// A wanting tells whether there is any use for a part's pack.
type wanting func(context.Context, *Part) (bool, error)

func wants(all bool) wanting { return func(context.Context, *Part) (bool, error) { return all, nil } }

// EachPack calls use, in parallel, with the packs that are wanted. The slices take turns, and each one's come in about their order.
// The others are sealed only if the folder lacks sound parts for them. Each pack's part is saved before anyone sees it.
func (k *Packing) EachPack(ctx context.Context, isWanted wanting, use func(ctx context.Context, p *Part, data []byte) error) error {
	layouts := k.layouts()
	slices.SortStableFunc(layouts, func(a, b layout) int { return cmp.Compare(a.First, b.First) })
	inTurn := func(yield func(layout, error) bool) {
		for i := 0; i < len(layouts) && yield(layouts[i], nil); i++ {
		}
	}
	return inParallel(ctx, k.packsAtOnce(), inTurn, func(l layout) int { return int(l.Size) }, func(ctx context.Context, l layout) error {
		p, err := k.job.Contents().LoadPart(l.number)
		if err != nil && (api.CodeOf(err) != api.Damaged || k.source == nil) {
			return err
		}
		return k.spares.lend(l.Size, func(buffer []byte) error {
			var data []byte
			if p == nil {
				if p, data, err = k.seal(ctx, buffer, l, nil); err != nil {
					return err
				}
			}
			if wanted, err := isWanted(ctx, p); err != nil || !wanted {
				return err
			}
			if data == nil {
				data = k.job.Packer().readSpool(buffer, p)
			}
			if data == nil {
				if p, data, err = k.seal(ctx, buffer, l, p); err != nil {
					return err
				}
			}
			if err := k.deposit(ctx, p); err != nil {
				return err
			}
			return use(ctx, p, data)
		})
	})
}

// seal builds a pack over buffer and saves its part. earlier is the part of a run that sealed it before, or nil.
func (k *Packing) seal(ctx context.Context, buffer []byte, l layout, earlier *Part) (p *Part, data []byte, err error) {
	number := l.number
	if k.source == nil {
		return nil, nil, k.errNoPack(number)
	}
	p, seal := &Part{number: number, First: l.offset + l.First}, k.source.sealer(ctx)
	sample := sampler{job: k.job}
	data = pack.Build(buffer, l.Job, l.First, l.Groups, func(dst []byte, group uint32) []byte {
		start := len(dst)
		if err == nil {
			dst, err = seal(dst, l.offset+group, p)
		}
		if err == nil && number == 0 {
			err = sample.add(group, dst[start:])
		}
		return dst
	})
	if err != nil {
		return nil, nil, err
	}
	if earlier != nil && earlier.digest != p.digest {
		return nil, nil, ErrInputChanged
	}
	if number == 0 {
		if err := k.job.SaveValue(sample.sealed, sampleFile); err != nil {
			return nil, nil, err
		}
	}
	p.Ref = pack.Ref{Hash: sha256.Sum256(data), Size: uint32(len(data)), Groups: l.Groups}
	return p, data, k.job.Contents().savePart(p)
}

func (k *Packing) errNoPack(number int) error {
	return api.Errorf(api.Incomplete, "sealed pack %d in %s is missing or damaged: submit the job again with its input", number, k.job.dir)
}

// readSpool reads a part's pack over buffer, or returns nil if the spool has no sound copy.
func (j Packer) readSpool(buffer []byte, p *Part) []byte {
	if int(p.Size) > cap(buffer) {
		return nil
	}
	file, err := os.Open(j.Path(SpoolDir, PartName(p.number)))
	if err != nil {
		return nil
	}
	defer func() { _ = file.Close() }()
	data := buffer[:p.Size]
	if _, err := io.ReadFull(file, data); err != nil || sha256.Sum256(data) != p.Hash {
		return nil
	}
	return data
}
