package intake

import "bytes"

// PostgreSQL's COPY and MySQL double every backslash of a line of JSON. If no text has a quote, the line is still JSON,
// and each line break has become \n as two characters.

// jsonSigns tells whether a line has a backslash that no database wrote, or only such as one would have.
func jsonSigns(line []byte) (s signs) {
	for {
		_, rest, found := bytes.Cut(line, backslash)
		if !found {
			return s
		}
		// Undone, the pair must be an escape of JSON.
		if line, found = bytes.CutPrefix(rest, backslash); !found || len(line) == 0 || !bytes.ContainsAny(line[:1], `\/bfnrtu`) {
			return 1 << unescapedSign
		} else if line[0] == '\\' {
			if line, found = bytes.CutPrefix(line[1:], backslash); !found {
				return 1 << unescapedSign
			}
		}
		s = 1 << escapedSign
	}
}

// undoubled takes off a line of JSON the escapes of a database, in place.
func undoubled(line []byte) []byte { return dialect{escapes: quoteEscapes}.unescaped(line) }

// newJSONParser undoes no escapes in the lines that were made from Parquet.
func (s *source) newJSONParser() parser {
	p := &jsonParser{options: s.options}
	if s.isParquet {
		p.options.Escapes = string(noEscapes)
	}
	return p
}

func (s *scanner) askAboutJSONEscapes() {
	if d := &s.doubts; s.options.Escapes == "" && !s.in.source.isParquet && d.has(escapedSign) && !d.has(unescapedSign) {
		s.ask(d.first[escapedSign], `every backslash in the file is doubled, as in the \\n that a database writes for a line break in JSON: `+
			"pass --escapes all if this is a database's export, or --escapes none if backslashes are only text")
	}
}
