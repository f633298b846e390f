package intake

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"capline/internal/base/words"
)

const (
	// maxTitleRows is how many rows may stand above the header.
	maxTitleRows = 30
	// maxHeaderBytes keeps the search for a header quick in a file of another kind.
	maxHeaderBytes = 1 << 20
)

// table is the shape of a load file.
type table struct {
	dialect dialect
	header  header
	names   []string
}

// findTable reads up to the header: the first row that, in some dialect, names
// an ID and the content. That settles the separator without guessing from data.
func findTable(lines *lineReader, options Options) (*table, error) {
	// Should no row do, the complaint is about the one most like a header.
	likeliest, complaint := -1, errors.New("found no header row")
	for row := range maxTitleRows + 1 {
		line, _, err := lines.nextRecord()
		if errors.Is(err, io.EOF) {
			break
		}
		if row == 0 && err == nil {
			err = checkIsText(line)
		}
		if err != nil {
			return nil, err
		}
		if len(line) > maxHeaderBytes {
			break
		}
		for _, dialect := range dialects {
			t := tableOf(line, dialect)
			if t.header, err = readHeader(t.names, options); err == nil {
				return t, nil
			}
			if likeness := t.likeness(); likeness > likeliest {
				likeliest, complaint = likeness, err
			}
		}
	}
	return nil, complaint
}

func checkIsText(line []byte) error {
	switch {
	case bytes.IndexByte(line, 0) >= 0:
		return errors.New("this is not a text file, or is UTF-16 with no byte-order mark: if so, pass --encoding utf-16le")
	case bytes.IndexByte(bytes.TrimSpace(line), '\r') >= 0:
		return errors.New("its lines end in a bare carriage return: save it as CSV UTF-8, not as CSV (Macintosh)")
	}
	return nil
}

// tableOf takes line as a header. It has no names if line is not in the dialect.
func tableOf(line []byte, dialect dialect) *table {
	dialect.padded = bytes.Contains(line, slices.Concat(dialect.separator, []byte(" ")))
	t := &table{dialect: dialect}
	if string(dialect.quote) == "^" && !bytes.HasPrefix(line, dialect.quote) {
		return t // Pipes with no carets are the next dialect's.
	}
	row := splitter{dialect: dialect}
	if _, err := row.read(newLineReader(bytes.NewReader(line), 0)); err == nil {
		for _, name := range row.fields[:filled(row.fields)] {
			t.names = append(t.names, strings.TrimSpace(string(name)))
		}
	}
	return t
}

// likeness ranks a row that has one of the needed columns above any other, and
// otherwise a row of several fields above a title.
func (t *table) likeness() int {
	if max(t.header.id, t.header.text, t.header.path) != absent {
		return 3
	}
	return min(len(t.names), 2)
}

// resolveTextOrPath handles exports whose "Extracted Text" column holds paths,
// which would otherwise be labelled as if they were the documents. If the first
// text ends like a path and some later one is no file, that row is reported.
func (t *table) resolveTextOrPath(r *reader, options Options) {
	for t.header.path == absent && options.TextColumn == "" {
		record, err := r.next()
		if err != nil {
			return
		}
		text := string(bytes.TrimSpace(record.text))
		if text == "" {
			continue
		}
		if !strings.HasSuffix(strings.ToLower(text), ".txt") || strings.Contains(text, "\n") || strings.Contains(text, "://") {
			return
		}
		_, _, err = r.find(text)
		if err == nil || strings.Contains(text, `\`) || strings.Contains(text, "/") && !strings.Contains(text, " ") {
			t.header.text, t.header.path = absent, t.header.text
		}
		return
	}
}

func (t *table) newParser() parser { return &tableParser{t, splitter{dialect: t.dialect}} }

type tableParser struct {
	*table
	row splitter
}

func (p *tableParser) next(lines *lineReader) (record, error) {
	for {
		offset, err := p.row.read(lines)
		if err != nil {
			return record{offset: offset}, err
		}
		fields := p.row.fields
		width := filled(fields)
		if width == 0 || p.isHeader(fields[:width]) {
			continue
		}
		r := p.header.record(fields)
		r.offset = offset
		// Spreadsheets drop a row's last empty cells, so only the content's
		// own cell is insisted on.
		content := max(p.header.text, p.header.path)
		if width > len(p.names) || len(fields) <= content {
			r.problem = fmt.Errorf("the row has %s and the header has %d: text with a separator or a line break must be in quotes",
				words.Count(len(fields), "field"), len(p.names))
		}
		return r, nil
	}
}

// isHeader spots the header's repeats in files that were joined end to end.
func (t *table) isHeader(fields [][]byte) bool {
	return slices.EqualFunc(fields, t.names, func(field []byte, name string) bool { return string(bytes.TrimSpace(field)) == name })
}

// filled is the number of fields up to the last that is not blank.
func filled(fields [][]byte) int {
	n := len(fields)
	for n > 0 && len(bytes.TrimSpace(fields[n-1])) == 0 {
		n--
	}
	return n
}
