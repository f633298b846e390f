package intake

import (
	"cmp"
	"fmt"
	"strings"

	"golang.org/x/text/encoding"

	"capline/internal/base/words"
)

// Format says in words how the input was read.
func (in *Input) Format() string {
	s, parts := in.source, []string{"JSON Lines"}
	charset := s.fileCharset
	switch {
	case s.isParquet && in.Shards > 0:
		parts = []string{"Parquet", "in " + words.Count(in.Shards, "part")}
	case s.isParquet:
		parts[0] = "Parquet"
	case s.table != nil:
		parts = s.table.format()
		if s.isTableInParts() {
			parts = append(parts, "in "+words.Count(in.Shards, "part"))
		}
	case in.Shards > 0:
		parts[0] = fmt.Sprintf("a folder with %s of JSON Lines, and %s taken as one document each", words.Count(in.Shards, "shard"), words.Count(in.Files, "other file"))
	case s.holder != nil && len(s.opened.archives) == 0:
		parts[0] = "a mailbox"
	case s.holder != nil:
		parts[0] = "an archive with one document in each file"
	case s.isFolder:
		parts[0] = "a folder with one document in each file"
	}
	if mailboxes, archives := len(s.opened.mailboxes), len(s.opened.archives); mailboxes+archives > 0 && s.holder == nil {
		parts = append(parts, fmt.Sprintf("with %d of its files read as folders, since they are mailboxes or archives", mailboxes+archives))
	}
	switch {
	case s.options.Encoding == RawEncoding:
		parts = append(parts, "with its bytes as they are")
	case charset == encoding.Nop:
		parts = append(parts, "in utf-8")
	case charset != nil:
		parts = append(parts, "in "+cmp.Or(nameOf(charset), "the encoding of its byte-order mark"))
	}
	if name := nameOf(s.documentCharset); name != "" && (s.isFolder || len(in.Columns.Path) > 0) {
		parts = append(parts, "with "+name+" for files that are not utf-8")
	}
	return strings.Join(parts, ", ")
}

func (t *table) format() []string {
	d := t.dialect
	parts := []string{fmt.Sprintf("a table with %q between fields", d.separator), "no quotes"}
	if len(d.quote) > 0 {
		parts[1] = fmt.Sprintf("%s for quotes", d.quote)
	}
	if d.hasEscapes() {
		parts = append(parts, fmt.Sprintf("backslashes as escapes (%s)", d.escapes))
	}
	if len(t.newlineMark) > 0 {
		parts = append(parts, fmt.Sprintf("%s for line breaks", t.newlineMark))
	}
	if t.titles > 0 {
		parts = append(parts, words.Count(t.titles, "row")+" left out above its header")
	}
	if t.isNumbered {
		parts = append(parts, "no header")
	} else if later := len(t.later.all()); later > 0 {
		parts = append(parts, words.Count(later+1, "header"))
	}
	return parts
}
