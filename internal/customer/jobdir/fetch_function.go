package jobdir

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"capline/internal/base/inorder"
	"capline/internal/base/safefile"
	"capline/internal/proto/api"
	"capline/internal/proto/ident"
	"capline/internal/proto/pack"
	"capline/internal/worker/function"
)

// dataPartsAtOnce keeps a distant link busy, in little memory.
const dataPartsAtOnce = 8

// FetchFunction gives the folder the module and the data that it lacks, by the hashes in the job's terms.
// It downloads neither if atHand has it, and no data that another job's folder has.
func (j Code) FetchFunction(ctx context.Context, caller *api.Caller, atHand Options) error {
	pinned := j.record.Terms.Function
	lacks := func(name string) bool {
		_, err := os.Stat(j.Path(name))
		return errors.Is(err, fs.ErrNotExist)
	}
	read := func(ctx context.Context, kind pack.Kind, hash ident.Hash) ([]byte, error) {
		blob, err := api.ReadFunction.Call(ctx, caller, api.FunctionBlob{Job: j.id, Kind: kind, Hash: hash})
		if err == nil && sha256.Sum256(blob.Bytes) != hash {
			err = api.Errorf(api.Damaged, "the cluster gives another function than the terms of %s name: repeat its submit, which has the function", j.Job)
		}
		return blob.Bytes, err
	}
	if !pinned.IsBuiltIn() && lacks(moduleFile) {
		wasm, err := atHand.Module, error(nil)
		if function.ModuleSpec(wasm).Module != pinned.Module {
			wasm, err = read(ctx, pack.Modules, ident.Hash(pinned.Module))
		}
		if err == nil {
			err = safefile.Write(j.Path(moduleFile), wasm)
		}
		if err != nil {
			return fmt.Errorf("fetching the job's module: %w", err)
		}
	}
	if pinned.Data.IsZero() || !lacks(dataFile) {
		return nil
	} else if atHand.Data.Data == pinned.Data {
		return j.keepData(atHand.Data, nil)
	}
	if err := j.fetchData(ctx, read); err != nil {
		return fmt.Errorf("fetching the job's data: %w", err)
	}
	return nil
}

func (j Code) fetchData(ctx context.Context, read func(context.Context, pack.Kind, ident.Hash) ([]byte, error)) error {
	data := function.DataFile{Path: j.Path(dataFile), Data: j.record.Terms.Function.Data}
	index, err := read(ctx, pack.DataIndexes, ident.Hash(data.Index))
	if err != nil {
		return err
	}
	data.PartHashes = pack.DecodeIndex(index)
	if twin := j.findTwin(data); twin == "" || os.Link(twin, data.Path) != nil {
		err = safefile.WriteWith(data.Path, func(w io.Writer) error {
			readPart := func(ctx context.Context, number int) ([]byte, error) {
				return read(ctx, pack.DataParts, data.PartHashes[number])
			}
			for part, err := range inorder.Numbered(ctx, len(data.PartHashes), dataPartsAtOnce, readPart) {
				if err == nil {
					_, err = w.Write(part)
				}
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err == nil {
		j.checkedData.Store(&data)
	}
	return err
}
