package intake

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
)

// An extracted input is made from the raw one, and shares its source. Each attachment's row follows its document's.

// isPiece marks a row's origin as the number of a piece. Any other origin is a row of the raw input.
const isPiece = 1 << 31

// Extracted counts what extractors made of an input.
type Extracted struct {
	Mails int `json:"mails"`
	// Files counts the others that are no attachments, such as PDFs.
	Files       int `json:"files"`
	Attachments int `json:"attachments"`
	// Unreadable counts the rows that have no text.
	Unreadable   int `json:"unreadable"`
	InlineImages int `json:"inline_images"`
}

// IsExtracted reports whether any row is an extracted text.
func (in *Input) IsExtracted() bool { return in.origins.length > 0 }

// HasRawMail reports whether any row is a mail's source, a web page or a native file.
func (in *Input) HasRawMail() bool { return in.extraction != nil && !in.IsExtracted() }

// Raw returns an input as Scan would have read it without Options.Extract and Options.Included. The two share their files: close only one.
func (in *Input) Raw() *Input {
	if !in.IsExtracted() {
		return in
	}
	return in.extraction.raw.Regroup(Grouping{DocsPerGroup: in.source.options.DocsPerGroup})
}

// pieceOf is nil for a row that is as it was saved.
func (in *Input) pieceOf(row uint32) *piece {
	if !in.IsExtracted() || *in.origins.at(row)&isPiece == 0 {
		return nil
	}
	return in.extraction.pieces.at(*in.origins.at(row) &^ isPiece)
}

// rawRow returns the row of the raw input that a row came from.
func (in *Input) rawRow(row uint32) uint32 {
	if p := in.pieceOf(row); p != nil {
		return p.of
	} else if in.IsExtracted() {
		return *in.origins.at(row)
	}
	return row
}

// isFile reports whether a row is from a file of a folder. Those are the first rows.
func (in *Input) isFile(row uint32) bool { return int(in.rawRow(row)) < in.Files }

// Unreadable returns the ID of a row that has no text, and says why. Both are empty for one that was read.
func (in *Input) Unreadable(row uint32) (id, why string, _ error) {
	p := in.pieceOf(row)
	if p == nil || p.reasonBytes == 0 {
		return "", "", nil
	}
	doc, err := in.fetchPiece(in.source.newReader(), row, p)
	return doc.ID, doc.Unreadable, err
}

// fetchPiece gives a document's own text the ID that its row has, with any spaces around it.
func (in *Input) fetchPiece(reader *reader, row uint32, p *piece) (Document, error) {
	doc, err := in.extraction.document(p, p.size)
	doc.Raw = []byte{}
	if err != nil || p.isAttachment || in.isFile(row) {
		return doc, err
	}
	r, err := in.recordOf(reader, row)
	doc.ID = string(r.givenID())
	return doc, err
}

// asAttachment turns a document's record into that of an attachment, which names the document's family or the document.
func (in *Input) asAttachment(parent record, p *piece) (record, error) {
	doc, err := in.extraction.document(p, 0)
	r := record{offset: parent.offset, id: []byte(doc.ID), family: parent.name(), familyIsParent: parent.familyIsParent, hasFamilyColumn: true}
	if !parent.familyIsParent && *in.extraction.raw.namesFamily.at(p.of) {
		r.family, r.columns[familyRole] = parent.family, parent.columns[familyRole]
	}
	return r, err
}

// extracted returns the input with each document that an extractor takes as its text and its attachments.
func (x *extraction) extracted(ctx context.Context) (*Input, error) {
	if err := x.run(ctx); err != nil {
		return nil, err
	}
	raw, in := x.raw, *x.raw
	if rows := int(raw.Rows()) - int(x.rows.length) + int(x.pieces.length); rows > MaxDocuments {
		return nil, fmt.Errorf("%s holds more than %d documents with its attachments: divide it into several jobs", raw.source.path, MaxDocuments)
	}
	in.places, in.digests, in.hasCopy, in.namesFamily = column[place]{}, column[Digest]{}, column[bool]{}, column[bool]{}
	in.Extracted = Extracted{Mails: int(x.mails.Load()), Files: int(x.rows.length - x.mails.Load()), InlineImages: int(x.inlineImages.Load())}
	in.Skipped += int(x.skipped.Load())
	// starts has the first row that each raw row gives.
	starts, next := make([]uint32, raw.Rows()+1), uint32(0)
	for row := range raw.Rows() {
		if next == x.pieces.length || x.pieces.at(next).of != row {
			in.addRow(row, *raw.places.at(row), raw.Digest(row), *raw.namesFamily.at(row))
		}
		for ; next < x.pieces.length && x.pieces.at(next).of == row; next++ {
			in.addPiece(next)
		}
		starts[row+1] = in.Rows()
	}
	in.families = raw.families.expanded(starts)
	in.findCopies(make([]uint32, in.Rows()))
	in.contents = sha256.Sum256(slices.Concat(raw.contents[:], x.contents[:]))
	if in.Extracted.Attachments > 0 {
		in.IDType, in.HasFamilyColumn = 0, true
	}
	return &in, in.checkAttachmentIDs()
}

func (in *Input) addRow(origin uint32, at place, digest Digest, namesFamily bool) {
	in.origins.add(origin)
	in.places.add(at)
	in.digests.add(digest)
	in.namesFamily.add(namesFamily)
}

func (in *Input) addPiece(number uint32) {
	raw, p := in.extraction.raw, in.extraction.pieces.at(number)
	in.addRow(number|isPiece, place{raw.places.at(p.of).offset, p.size, p.checksum}, p.digest, p.isAttachment || *raw.namesFamily.at(p.of))
	if p.isAttachment {
		in.Extracted.Attachments++
	}
	if !p.isAttachment && raw.Digest(p.of).Text == 0 && in.extraction.unreadable[p.of] == "" { // The scan has counted it.
		in.Empty--
	}
	if p.reasonBytes > 0 {
		in.Extracted.Unreadable++
	} else if p.digest.Text == 0 {
		in.Empty++
	}
}

// expanded puts in each row's place those from its start to the next one's.
func (l *layout) expanded(starts []uint32) *layout {
	out := &layout{rows: make([]uint32, 0, starts[len(starts)-1]), ends: make([]uint32, 0, len(l.ends))}
	for family := range l.ends {
		for _, row := range l.rowsOf(family) {
			for made := starts[row]; made < starts[row+1]; made++ {
				out.rows = append(out.rows, made)
			}
		}
		out.ends = append(out.ends, uint32(len(out.rows)))
	}
	return out
}

// checkAttachmentIDs refuses an attachment whose ID is too long, or is one that the input gives a document.
func (in *Input) checkAttachmentIDs() error {
	id := func(row uint32) uint64 { return in.Digest(row).ID }
	for alike := range runs(sortAlike(inOrder(make([]uint32, in.Rows())), id), id) {
		for _, row := range alike {
			p := in.pieceOf(row)
			if p == nil || !p.isAttachment || len(alike) == 1 && p.idBytes <= MaxIDBytes {
				continue
			}
			doc, err := in.extraction.document(p, 0)
			if err != nil {
				return err
			}
			return fmt.Errorf("%s: an attachment would have the ID %.200q, which is another document's or is longer than %d bytes: give its parent another ID",
				in.source.locate(in.places.at(row).offset), doc.ID, MaxIDBytes)
		}
	}
	return nil
}
