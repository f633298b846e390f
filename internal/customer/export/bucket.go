package export

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/base/safefile"
	"capline/internal/proto/api"
)

// InBucket reports whether the destination is an object.
func (d Destination) InBucket() bool { return blob.IsInput(d.Path) }

// Name is the Path without a bucket's options.
func (d Destination) Name() string {
	if d.InBucket() {
		return blob.InputName(d.Path)
	}
	return d.Path
}

// liesIn reports whether the destination is an object of an input in a bucket. One under its prefix would be a document of the next command.
func (d Destination) liesIn(input string) bool {
	return blob.IsInput(input) && strings.HasPrefix(d.Name()+"/", strings.TrimSuffix(blob.InputName(input), "/")+"/")
}

func (g Guard) checkObject(ctx context.Context, d Destination) error {
	out, err := blob.OpenOutput(d.Path, g.Patience)
	var now blob.Present
	if err == nil {
		now, err = out.Look(ctx)
	}
	if err == nil {
		err = g.mayReplace(d, out, now)
	}
	if err == nil && now.Tag == "" { // Its absence may hide a wrong bucket or key.
		err = out.CheckWritable(ctx)
	}
	return errOfBucket(ctx, err)
}

// mayReplace is the rule of Check. The store's tag stands for an object's bytes.
func (g Guard) mayReplace(d Destination, out *blob.Output, now blob.Present) error {
	if slices.ContainsFunc(d.Read, d.liesIn) {
		return api.Errorf(api.Invalid, "%s lies in what this command reads: write somewhere else", d.Name())
	}
	if _, unrecorded := os.Stat(g.recordOfObject(out, now.Tag)); now.Size > 0 && (unrecorded != nil || g.Profile == "") && !d.Overwrite {
		return errNotOurs(d)
	}
	return nil
}

func (g Guard) recordOfObject(out *blob.Output, tag string) string {
	sum := sha256.New()
	sum.Write([]byte(out.Place() + "\x00" + tag))
	return g.recordOf(sum)
}

func (g Guard) writeObject(ctx context.Context, d Destination, fill func(io.Writer) error) error {
	out, err := blob.OpenOutput(d.Path, g.Patience)
	if err != nil {
		return errOfBucket(ctx, err)
	}
	var unfilled error
	tag, err := out.Write(ctx, func(w io.Writer) error {
		unfilled = fill(w)
		return unfilled
	}, func(now blob.Present) error { return g.mayReplace(d, out, now) })
	if err == nil && g.Profile != "" { // Only the store knows the tag, so a crash just here costs the next command an --overwrite.
		_ = safefile.Write(g.recordOfObject(out, tag), nil)
	}
	if errors.Is(err, unfilled) && !errors.Is(err, blob.ErrAway) {
		return err
	}
	return errOfBucket(ctx, err)
}

func errOfBucket(ctx context.Context, err error) error {
	switch {
	case err == nil, ctx.Err() != nil, api.CodeOf(err) != "":
		return err
	case errors.Is(err, blob.ErrAway):
		return api.Errorf(api.Unavailable, "cannot write the output: %v", err)
	}
	return api.Errorf(api.Invalid, "cannot write the output: %v", err)
}
