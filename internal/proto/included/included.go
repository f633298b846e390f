// Package included joins a document's text with the values of other columns, so that they are sealed and run together.
//
// Such a document is a mark, a JSON object of strings on one line, and the text. Nothing in the text or in a value can
// end that line, so neither can pose as the other.
package included

import (
	"bytes"
	"encoding/json"
	"slices"
)

// Mark begins no UTF-8 text, and no text with a byte order mark. An input's own text that has it is refused, so none can pose as columns.
const Mark = "\xffcolumns "

// Columns are a document's values, by the names of their columns.
type Columns map[string]string

// Join returns a document with its columns. The same columns give the same bytes in any order.
func Join(columns Columns, text []byte) []byte {
	line, _ := json.Marshal(columns) // Any strings can be written.
	return slices.Concat([]byte(Mark), line, []byte("\n"), text)
}

// IsMarked reports whether a document begins as one with columns does.
func IsMarked(document []byte) bool { return bytes.HasPrefix(document, []byte(Mark)) }

// Split undoes Join. Any other document is all text, and has nil for its columns.
func Split(document []byte) (_ Columns, text []byte) {
	rest, isMarked := bytes.CutPrefix(document, []byte(Mark))
	if !isMarked {
		return nil, document
	}
	var columns Columns // It is on the heap, and so is declared only once it is needed.
	line, text, isWhole := bytes.Cut(rest, []byte("\n"))
	if !isWhole || json.Unmarshal(line, &columns) != nil || len(columns) == 0 {
		return nil, document
	}
	return columns, text
}
