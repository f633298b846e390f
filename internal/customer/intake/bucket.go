package intake

import (
	"cmp"
	"context"
	"io"
	"os"
	"path"
	"slices"
	"sort"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"capline/internal/base/blob"
)

const (
	// An object is fetched in ranges of rangeBytes, and so many ranges at once.
	rangeBytes, rangesAtOnce = 16 << 20, 16
)

// A download is a copy of a bucket's object, or of all under a prefix. They lie end to end in one scratch file,
// since a scratch folder would outlive a crash.
type download struct {
	file    *os.File
	release func()
	// objects are in the order of their names.
	objects []copiedObject
}

type copiedObject struct {
	blob.Object
	start int64
}

func downloadFrom(ctx context.Context, location string, options Options) (_ *download, err error) {
	from, err := blob.OpenInput(location, options.Patience)
	if err != nil {
		return nil, err
	}
	objects, err := from.List(ctx)
	if err != nil {
		return nil, err
	}
	d, end := &download{}, int64(0)
	for _, object := range objects {
		if isSkipped(object) {
			object.Size = 0 // It is only counted.
		}
		d.objects, end = append(d.objects, copiedObject{object, end}), end+object.Size
	}
	slices.SortFunc(d.objects, func(a, b copiedObject) int { return cmp.Compare(a.Name, b.Name) })
	d.file, d.release, err = newScratch()
	if err != nil {
		return nil, err
	}
	if err := d.fill(ctx, from, options.Copying); err != nil {
		d.release()
		return nil, err
	}
	return d, nil
}

func isSkipped(object blob.Object) bool { return isSkippedPath(object.Name) }

func isSkippedPath(path string) bool {
	return slices.ContainsFunc(strings.Split(path, "/"), func(name string) bool { return name != "" && isSystemFile(name) })
}

func (d *download) fill(ctx context.Context, from *blob.Input, progress func(bytes int64)) error {
	fetches, fetching := errgroup.WithContext(ctx)
	fetches.SetLimit(rangesAtOnce)
	var mu sync.Mutex
	var copied int64
	for _, object := range d.objects {
		for offset := int64(0); offset < object.Size && fetching.Err() == nil; offset += rangeBytes {
			fetches.Go(func() error {
				length := min(rangeBytes, object.Size-offset)
				err := from.Copy(fetching, io.NewOffsetWriter(d.file, object.start), object.Object, offset, length)
				mu.Lock()
				defer mu.Unlock()
				copied += length
				progress(copied)
				return err
			})
		}
	}
	if err := cmp.Or(fetches.Wait(), ctx.Err()); err != nil {
		return err
	}
	return d.checkEmpty(ctx, from)
}

// checkEmpty comes last, since some writers make an empty object first and fill it later.
func (d *download) checkEmpty(ctx context.Context, from *blob.Input) error {
	checks, checking := errgroup.WithContext(ctx)
	checks.SetLimit(rangesAtOnce)
	for _, object := range d.objects {
		if object.Size == 0 && !isSkipped(object.Object) && checking.Err() == nil {
			checks.Go(func() error { return from.CheckStillEmpty(checking, object.Object) })
		}
	}
	return cmp.Or(checks.Wait(), ctx.Err())
}

// under returns the objects whose names start with prefix.
func (d *download) under(prefix string) []copiedObject {
	rest := d.objects[sort.Search(len(d.objects), func(i int) bool { return d.objects[i].Name >= prefix }):]
	return rest[:sort.Search(len(rest), func(i int) bool { return !strings.HasPrefix(rest[i].Name, prefix) })]
}

// content is nil if no object has the name. The one that a location names by itself has the name "".
func (d *download) content(name string) *io.SectionReader {
	if found := d.under(name); len(found) > 0 && found[0].Name == name {
		return io.NewSectionReader(d.file, found[0].start, found[0].Size)
	}
	return nil
}

// readFolder is as for a folder on disk.
func (d *download) readFolder(prefix string) (entries folderEntries, skipped int, _ error) {
	for rest := d.under(prefix); len(rest) > 0; {
		name, _, isFolder := strings.Cut(rest[0].Name[len(prefix):], "/")
		within, files := prefix+name+"/", 1
		if isFolder {
			files = len(d.under(within))
		}
		switch rest = rest[files:]; {
		case name == "" || !isSystemFile(name):
			entries.add(name, isFolder)
		case len(d.under(within+"cur/"))+len(d.under(within+"new/")) > 0:
			return entries, skipped, errHiddenMail(prefix + name)
		default:
			entries.leaveOut(name)
			skipped += files
		}
	}
	return entries, skipped, nil
}

// glob is fs.Glob in the folder at prefix.
func (d *download) glob(prefix, pattern string) (names []string) {
	depth := strings.Count(pattern, "/") + 1
	for _, object := range d.under(prefix) {
		parts := strings.Split(object.Name[len(prefix):], "/")
		name := strings.Join(parts[:min(depth, len(parts))], "/")
		if matches, _ := path.Match(pattern, name); matches { // The patterns are sound.
			names = append(names, name)
		}
	}
	return names
}
