package intake

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// indexOfName prefers the very name to one that differs in case or punctuation. It is -1 if there is neither.
func indexOfName(names []string, name string) int {
	if i := slices.Index(names, name); i >= 0 {
		return i
	}
	return slices.IndexFunc(names, func(other string) bool { return IsSameName(other, name) })
}

// cell returns the text of a column in the record that was last read, with LF for a line break and no space around it.
func (r *reader) cell(name string) (text string, found bool) {
	value, found := r.parser.cell(name)
	return strings.ReplaceAll(string(bytes.TrimSpace(value)), "\r\n", "\n"), found
}

func (p *tableParser) cell(name string) ([]byte, bool) {
	i := indexOfName(p.current.names, name)
	if i < 0 {
		return nil, false
	} else if len(p.newlineMark) > 0 {
		return bytes.ReplaceAll(cellAt(p.row.fields, i), p.newlineMark, lf), true
	}
	return cellAt(p.row.fields, i), true
}

func (p *jsonParser) cell(name string) ([]byte, bool) {
	i := indexOfName(p.keys, name)
	if i < 0 {
		return nil, false
	}
	return textOfJSON(p.object[p.keys[i]]), true
}

// textOfJSON gives a list as its values with semicolons between them, and a boolean or an object as it is written.
func textOfJSON(value jsontext.Value) []byte {
	var members []jsontext.Value
	if text, isScalar := scalar(value); isScalar {
		return text
	} else if value.Kind() != '[' || json.Unmarshal(value, &members, lenient) != nil {
		return value
	}
	texts := make([][]byte, len(members))
	for i, member := range members {
		texts[i] = textOfJSON(member)
	}
	return bytes.Join(texts, []byte("; "))
}

// A Lookup finds some columns of a table by a document's ID. The table needs no text. It keeps only where each row lies,
// and serves one goroutine. Close it when done.
type Lookup struct {
	source  *source
	reader  *reader
	names   []string
	offsets map[uint64]int64
}

// A Dialect is the options that say how a table's rows are written, and which column is their ID.
type Dialect struct {
	IDColumn    string `json:"id_column,omitempty"`
	Joined      string `json:"joined,omitempty"`
	Escapes     string `json:"escapes,omitempty"`
	Encoding    string `json:"encoding,omitempty"`
	Separator   string `json:"separator,omitempty"`
	Quote       string `json:"quote,omitempty"`
	NewlineMark string `json:"newline_mark,omitempty"`
	NoHeader    bool   `json:"no_header,omitempty"`
	Irregular   bool   `json:"irregular_rows,omitempty"`
}

func (o Options) dialect() Dialect {
	return Dialect{o.IDColumn, o.Joined, o.Escapes, o.Encoding, o.Separator, o.Quote, o.NewlineMark, o.NoHeader, o.IrregularRows}
}

// Dialect is that with which the input was read.
func (in *Input) Dialect() Dialect { return in.source.options.dialect() }

// Options has no others.
func (d Dialect) Options() Options {
	return Options{
		IDColumn: d.IDColumn, Joined: d.Joined, Escapes: d.Escapes, Encoding: d.Encoding, Separator: d.Separator, Quote: d.Quote, NewlineMark: d.NewlineMark,
		NoHeader: d.NoHeader, IrregularRows: d.Irregular,
	}
}

// OpenLookup reads a load file, JSON Lines or Parquet. Of the options it goes by their Dialect, Stdin and Patience.
func OpenLookup(ctx context.Context, path string, given Options, columns []string) (*Lookup, error) {
	o := given.dialect().Options()
	o.Stdin, o.Patience, o.LookedUp, o.NoFamilies, o.looksUp = given.Stdin, given.Patience, columns, true, true
	from, err := o.locate(ctx, path)
	if err != nil {
		return nil, err
	}
	s, err := openSource(ctx, from, o)
	if err != nil {
		if from.bucket != nil {
			from.bucket.release()
		}
		return nil, err
	}
	l, err := lookupIn(ctx, s, columns)
	if err != nil {
		(&Lookup{source: s}).Close()
	}
	return l, err
}

// Lookup returns one for the input's own rows, which need not be closed. The columns must be among Options.LookedUp.
func (in *Input) Lookup(ctx context.Context, columns []string) (*Lookup, error) {
	l, err := lookupIn(ctx, in.source, columns)
	if err == nil {
		l.source = nil
	}
	return l, err
}

func lookupIn(ctx context.Context, s *source, columns []string) (*Lookup, error) {
	l, isSeen := &Lookup{source: s, reader: s.newReader(), names: columns, offsets: map[uint64]int64{}}, make([]bool, len(columns))
	for ctx.Err() == nil {
		r, err := l.reader.next()
		if errors.Is(err, io.EOF) {
			break
		} else if err = errors.Join(err, r.problem); err != nil {
			return nil, fmt.Errorf("%s: %w", s.locate(r.offset), err)
		} else if r.isListed || len(r.id) == 0 {
			continue
		}
		if first, repeats := l.offsets[DigestOfID(r.id)]; repeats {
			return nil, fmt.Errorf("%s: duplicate ID %q, first used in %s", s.locate(r.offset), r.id, s.locate(first))
		}
		l.offsets[DigestOfID(r.id)] = r.offset
		for i, name := range columns {
			if !isSeen[i] {
				_, isSeen[i] = l.reader.cell(name)
			}
		}
	}
	if lacking := slices.Index(isSeen, false); lacking >= 0 && ctx.Err() == nil {
		return nil, fmt.Errorf("%s has no column %q", s.path, columns[lacking])
	}
	return l, ctx.Err()
}

// Find returns a document's values, in the order of the columns, or nil if the table has no such row.
func (l *Lookup) Find(id string) ([]string, error) {
	id = strings.TrimSpace(id)
	offset, found := l.offsets[DigestOfID([]byte(id))]
	if !found {
		return nil, nil
	}
	if r, err := l.reader.recordAt(offset); err != nil || string(r.id) != id {
		return nil, errors.Join(ErrChanged, err)
	}
	values := make([]string, len(l.names))
	for i, name := range l.names {
		values[i], _ = l.reader.cell(name)
	}
	return values, nil
}

// attachmentPart is what attachmentID adds to a parent's ID.
var attachmentPart = regexp.MustCompile(`/[0-9]+(-[^/]*)?$`)

// FindOrParent is Find, but gives an extracted attachment the values of its mail.
func (l *Lookup) FindOrParent(id string) ([]string, error) {
	values, err := l.Find(id)
	if parent := attachmentPart.ReplaceAllString(id, ""); values == nil && err == nil && parent != id {
		return l.FindOrParent(parent)
	}
	return values, err
}

// Close releases the table's files.
func (l *Lookup) Close() {
	if l.source != nil {
		_ = (&Input{source: l.source}).Close() // It was only read.
	}
}
