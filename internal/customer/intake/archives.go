package intake

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"path"
	"runtime"
	"slices"
	"strings"

	"capline/internal/base/blob"
	"capline/internal/customer/intake/extract"
	"capline/internal/customer/intake/extract/archive"
)

// An unpacked archive is like a copy of a bucket, whose names begin with the archive's path.
type unpacked struct {
	download
	// unreadable says why a member has no content.
	unreadable map[string]string
	depth      int
	// room is how much more may be unpacked from the outermost archive.
	room *int64
}

// roomFor bounds what an archive unpacks to, with those within it. Text shrinks to a tenth at best, and a bomb to a thousandth at each level.
func roomFor(bytes int64) int64 { return 256<<20 + 100*bytes }

// memberBytes is what each member counts for beyond its size, so that their number is bounded too.
const memberBytes = 4 << 10

const tooPacked = "past the limit on what one archive unpacks to"

var pathTooLong = fmt.Sprintf("an archive within another, whose path of over %d bytes leaves no room for its files' IDs", MaxIDBytes/2)

// opensArchive leaves one that is named otherwise whole for a function that gets files as they are, since it may be in that function's own format.
func (o Options) opensArchive(name string) bool {
	return o.mayExtract() || strings.EqualFold(path.Ext(name), ".zip")
}

// openable returns the members of an archive that counts as a folder, or none. Those that pass the room are unreadable.
func openable(content *io.SectionReader, room *int64) []archive.Member {
	r, err := archive.Open(content, content.Size())
	if err != nil || archive.KindOf(r) != "" {
		return nil
	}
	members := archive.Members(r)
	if *room < memberBytes*int64(len(members)) || !slices.ContainsFunc(members, func(m archive.Member) bool { return !isSkippedPath(m.Name) }) {
		return nil
	}
	*room -= memberBytes * int64(len(members))
	for i := range members {
		switch m := &members[i]; {
		case m.Unreadable != "":
		case m.Size+m.PackedSize() > *room:
			m.Unreadable = tooPacked
		default:
			*room -= m.Size + m.PackedSize()
		}
	}
	return members
}

// unpack leaves alone an archive that is damaged, empty or too deep, which gets a row of its own.
func (s *source) unpack(ctx context.Context, name string, content *io.SectionReader) (err error) {
	o, u := &s.opened, &unpacked{unreadable: map[string]string{}, room: new(roomFor(content.Size()))}
	outer := o.archiveOf(name)
	if outer != nil {
		u.depth, u.room = outer.depth+1, outer.room
		if u.depth > deepestAttachment {
			outer.unreadable[name] = tooDeep
			return nil
		} else if len(name) > MaxIDBytes/2 {
			outer.unreadable[name] = pathTooLong
			return nil
		} else if *u.room <= 0 {
			outer.unreadable[name] = tooPacked
			return nil
		}
	}
	members := openable(content, u.room)
	if members == nil {
		return nil
	} else if o.file == nil {
		o.file, o.release, err = newScratch()
		if err != nil {
			return err
		}
	}
	u.file = o.file
	for _, m := range members {
		if m.Unreadable != "" || isSkippedPath(m.Name) {
			m.Size = 0
		}
		u.objects, o.end = append(u.objects, copiedObject{blob.Object{Name: name + "/" + m.Name, Size: m.Size}, o.end}), o.end+m.Size
	}
	if err := u.fill(ctx, members); err != nil {
		return err
	}
	s.options.Copying(o.end)
	slices.SortFunc(u.objects, func(a, b copiedObject) int { return cmp.Compare(a.Name, b.Name) })
	o.archives[name] = u
	return nil
}

// fill takes the members in the order of the objects.
func (u *unpacked) fill(ctx context.Context, members []archive.Member) error {
	err := onAllCores(ctx, len(members), runtime.GOMAXPROCS(0), func() func(int) error {
		w := bufio.NewWriterSize(nil, 64<<10)
		return func(i int) error {
			if u.objects[i].Size == 0 {
				return nil
			}
			w.Reset(io.NewOffsetWriter(u.file, u.objects[i].start))
			if members[i].Unpack(w) != nil {
				members[i].Unreadable = extract.Damaged
			}
			if err := w.Flush(); err != nil { // It keeps the error of any write.
				return fmt.Errorf("%w; set TMPDIR to a folder with room", err)
			}
			return nil
		}
	})
	for i, m := range members {
		if m.Unreadable != "" {
			u.unreadable[u.objects[i].Name], u.objects[i].Size = m.Unreadable, 0
		}
	}
	return err
}
