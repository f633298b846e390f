package intake

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"

	"capline/internal/proto/included"
	"capline/internal/proto/spec"
)

// An input with included columns is made from the bare one, and has its rows. Each document is its text joined with its
// row's values, so its size, its descriptor and its Digest cover those. An attachment has its mail's.

// withColumns reads every row once more.
func (bare *Input) withColumns(ctx context.Context) (*Input, error) {
	in, names := *bare, bare.source.options.Included
	if bare.Files > 0 {
		return nil, fmt.Errorf("the files of %s have no columns for --include-column: pass a load file, JSON Lines or Parquet that names them", bare.source.path)
	}
	in.bare, in.places, in.digests = bare, column[place]{}, column[Digest]{}
	in.Columns.Included = names
	reader, contents, isSeen := bare.source.newReader(), sha256.New(), make([]bool, len(names))
	contents.Write(bare.contents[:])
	for row := range bare.Rows() {
		doc, err := bare.joined(ctx, reader, row, isSeen)
		if err != nil {
			return nil, err
		}
		offset := bare.places.at(row).offset
		if len(doc.Bytes) > spec.MaxGroupBytes {
			return nil, fmt.Errorf("%s: document %q with its included columns %w", bare.source.locate(offset), doc.ID, errTooLarge)
		}
		sum := sha256.Sum256(doc.Bytes)
		contents.Write(sum[:])
		in.places.add(place{offset, uint32(len(doc.Bytes)), checksum([]byte(bare.knownID(row, doc.ID)), doc.Bytes)})
		in.digests.add(Digest{Text: digestOf(nil, doc.Bytes, sum).Text, ID: bare.Digest(row).ID})
	}
	if lacking := slices.Index(isSeen, false); lacking >= 0 {
		return nil, fmt.Errorf("%s has no column %q for --include-column", bare.source.path, names[lacking])
	}
	contents.Sum(in.contents[:0])
	return &in, nil
}

// joined returns a row's document with its columns, and notes in isSeen those that the row has.
func (bare *Input) joined(ctx context.Context, reader *reader, row uint32, isSeen []bool) (Document, error) {
	docs, err := bare.fetch(ctx, reader, []uint32{row})
	if err != nil {
		return Document{}, err
	}
	if _, err := reader.recordAt(bare.places.at(row).offset); err != nil {
		return Document{}, fmt.Errorf("%w: %w", ErrChanged, err)
	}
	columns := included.Columns{}
	for i, name := range bare.source.options.Included {
		value, found := reader.cell(name)
		columns[name], isSeen[i] = value, isSeen[i] || found
	}
	docs[0].Bytes = included.Join(columns, docs[0].Bytes)
	return docs[0], nil
}

func (in *Input) fetchWithColumns(ctx context.Context, reader *reader, rows []uint32) (docs []Document, _ error) {
	isSeen := make([]bool, len(in.Columns.Included))
	for _, row := range rows {
		doc, err := in.bare.joined(ctx, reader, row, isSeen)
		if err != nil {
			return nil, err
		}
		if checksum([]byte(in.knownID(row, doc.ID)), doc.Bytes) != in.places.at(row).checksum {
			return nil, fmt.Errorf("document %q: %w", doc.ID, ErrChanged)
		}
		docs = append(docs, doc)
	}
	return docs, nil
}
