package jobdir

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"capline/internal/customer/intake"
	"capline/internal/customer/sent"
	"capline/internal/proto/api"
	"capline/internal/proto/included"
	"capline/internal/worker/function"
)

// The record of sent documents is made from the very groups that are sealed, so no program can leave a document off it.
// An input that cannot be read again is read back from its sealed records.

// idsFile, in the spool, has the idDigests of a job that is sealed and has yet to open.
const idsFile = "ids"

// idDigests has intake.DigestOfID's for each place in the input. No record has IDs, and with DiscardIDs no part does.
type idDigests [][]byte

const idDigestBytes = 8

func digestIDs(docs []intake.Document) []byte {
	digests := make([]byte, 0, idDigestBytes*len(docs))
	for _, doc := range docs {
		digests = binary.BigEndian.AppendUint64(digests, intake.DigestOfID([]byte(doc.ID)))
	}
	return digests
}

// A groupReader serves one goroutine. What it returns lasts until it is called again.
type groupReader func(group int) (texts [][]byte, ids []byte, _ error)

// Sent returns the documents that the job sends.
func (k *Packing) Sent(in Input) (sent.Source, error) {
	j, groups := k.job, int(k.job.record.Terms.Groups)
	switch {
	case in.Scanned != nil:
		rows := make([]uint32, 0, in.Scanned.Sent.Documents)
		for row, fate := range in.Scanned.Fates {
			if fate == sent.Send {
				rows = append(rows, uint32(row))
			}
		}
		return sent.SourceOf(in.Scanned.Sent).Only(rows), nil
	case in.Index != nil:
		return j.Reading().withSources(func(place int) int { return place }, groups, in.Index.Measure, func(ctx context.Context) groupReader {
			read := in.Index.Reader(ctx)
			return func(place int) ([][]byte, []byte, error) {
				docs, err := read(place)
				return ContentsOf(docs), digestIDs(docs), err
			}
		})
	}
	var ids idDigests
	records, largest := k.spoolReader, int64(0)
	if k.source != nil {
		ids, records = k.source.ids, k.source.sealer
	} else if err := j.LoadValue(&ids, SpoolDir, idsFile); err != nil || len(ids) != groups {
		return sent.Source{}, api.Errorf(api.Incomplete, "%s needs its input to be compared with what was sent before: its folder is damaged, or an earlier capline sealed it", j)
	}
	for _, ref := range k.Packs { // Only a large group takes a pack far past its target.
		largest = max(largest, int64(ref.Size))
	}
	measure := func(number int) (int, int64) { return len(ids[j.InputGroup(uint32(number))]) / idDigestBytes, largest }
	placeOf := func(number int) int { return int(j.InputGroup(uint32(number))) }
	return j.Reading().withSources(placeOf, groups, measure, func(ctx context.Context) groupReader {
		read, open := records(ctx), j.opener()
		var record []byte
		return func(number int) (texts [][]byte, _ []byte, err error) {
			if record, err = read(record[:0], uint32(number), new(Part)); err == nil {
				texts, err = open(uint32(number), record)
			}
			return texts, ids[j.InputGroup(uint32(number))], err
		}
	})
}

// ContentsOf leaves out the IDs.
func ContentsOf(docs []intake.Document) [][]byte {
	contents := make([][]byte, len(docs))
	for i, doc := range docs {
		contents[i] = doc.Bytes
	}
	return contents
}

// withSources is sourceOfGroups for the groups that the job sends, whose extracted mail is also known by its source.
func (j Reading) withSources(placeOf func(group int) int, groups int, measure func(group int) (int, int64), newReader func(context.Context) groupReader) (sent.Source, error) {
	sourcesAt, err := j.sourcesReader()
	return sourceOfMail(groups, measure, newReader, func(group int) ([][]byte, error) { return sourcesAt(placeOf(group)) }), err
}

func sourceOfGroups(groups int, measure func(group int) (int, int64), newReader func(context.Context) groupReader) sent.Source {
	return sourceOfMail(groups, measure, newReader, func(int) ([][]byte, error) { return nil, nil })
}

// sourceOfMail gives each document its other forms: what would be extracted from it, or else the source that sourcesOf has for it.
func sourceOfMail(groups int, measure func(group int) (int, int64), newReader func(context.Context) groupReader, sourcesOf func(group int) ([][]byte, error)) (s sent.Source) {
	s.HasOthers = true
	starts := make([]uint32, groups+1)
	for group := range groups {
		documents, bytes := measure(group)
		starts[group+1], s.Largest = starts[group]+uint32(documents), max(s.Largest, int(bytes))
	}
	s.Rows, s.Reader = int(starts[groups]), func(ctx context.Context) func(uint32) (sent.Document, error) {
		read, first := newReader(ctx), uint32(0)
		var texts, sources [][]byte
		var ids []byte
		return func(row uint32) (_ sent.Document, err error) {
			if row < first || int(row-first) >= len(texts) {
				next, _ := slices.BinarySearch(starts, row+1)
				first = starts[next-1]
				if texts, ids, err = read(next - 1); err == nil && len(texts) != int(starts[next]-first) {
					err = ErrInputChanged
				} else if err == nil {
					sources, err = sourcesOf(next - 1)
				}
			}
			if err != nil {
				return sent.Document{}, err
			}
			i := int(row - first)
			doc := sent.Document{ID: binary.BigEndian.Uint64(ids[idDigestBytes*i:]), Text: texts[i]}
			doc.MayBeAttachment = slices.ContainsFunc(sources[:min(i, len(sources))], func(source []byte) bool { return len(source) > 0 })
			if i < len(sources) && len(sources[i]) > 0 {
				source := sources[i]
				_, text := included.Split(doc.Text)
				doc.Unread = intake.UnreadMarks(text, source)
				if doc.Unread != nil {
					return doc.Apart(), nil
				} else if doc.Others = [][]byte{intake.FormOfSource(source)}; !bytes.Equal(doc.Others[0], source) {
					doc.Source = func() ([]byte, error) { return source, nil }
				} else {
					doc.MayBeAttachment = false
				}
			} else {
				_, text := included.Split(doc.Text)
				doc.Others = intake.OtherForms(text)
			}
			return doc.Apart(), nil
		}
	}
	return s
}

// opener returns a function with which one goroutine gets back the texts of the job's records.
func (j *Job) opener() func(number uint32, record []byte) ([][]byte, error) {
	jobKeys := j.Keys()
	var plaintext []byte
	return func(number uint32, record []byte) (_ [][]byte, err error) {
		if plaintext, _, err = jobKeys.Group(number).Open(plaintext[:0], record); err != nil {
			return nil, err
		}
		return function.DecodeGroup(nil, plaintext)
	}
}

// spoolReader is like a source's sealer, and gives the records that Seal left.
func (k *Packing) spoolReader(context.Context) func(dst []byte, group uint32, _ *Part) ([]byte, error) {
	layouts := k.layouts()
	var l layout
	var data []byte
	return func(dst []byte, group uint32, _ *Part) ([]byte, error) {
		if first := l.offset + l.First; group < first || group >= first+l.Groups {
			number := slices.IndexFunc(layouts, func(l layout) bool { return group < l.offset+l.First+l.Groups })
			p, err := k.job.Contents().LoadPart(number)
			if err != nil {
				return nil, err
			} else if p == nil {
				return nil, k.errNoPack(number)
			}
			if l, data = layouts[number], k.job.Packer().readSpool(slices.Grow(data[:0], int(p.Size)), p); data == nil {
				return nil, k.errNoPack(number)
			}
		}
		entry, err := l.Entry(l.Offsets(group - l.offset).Of(data))
		if err != nil {
			return nil, err
		}
		record, err := l.Record(group-l.offset, entry.Of(data))
		return append(dst, record...), err
	}
}

func (k *Packing) saveIDs(ctx context.Context, in Input) error {
	ids := k.source.ids
	if in.Index != nil {
		read := in.Index.Reader(ctx)
		for place := range in.Groups {
			docs, err := read(place)
			if err != nil {
				return err
			}
			ids = append(ids, digestIDs(docs))
		}
	}
	return k.job.SaveValue(ids, SpoolDir, idsFile)
}
